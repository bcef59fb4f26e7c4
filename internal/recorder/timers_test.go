package recorder

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/test/testutil"
)

func TestTimerWithoutEffectInFirstExecutionFiresEarly(t *testing.T) {
	isDirty := map[disk.Disk]bool{}
	requireHistories(t, listHistories(t, func(_ int, local disk.Disk, host wire.Host, path string) error {
		if isDirty[local] = path == "/a"; isDirty[local] {
			host.StartTimer(time.Hour, func() error {
				if !isDirty[local] {
					return nil
				}
				return local.Syncfs()
			})
		}
		return local.Create(path)
	}, []string{"/a", "/b"}), "[[create/a syncfs create/b] []]")
}

func TestLongTimerFiresBeforeShortTimer(t *testing.T) {
	requireHistories(t, listHistories(t, func(_ int, local disk.Disk, host wire.Host, path string) error {
		host.StartTimer(time.Minute, local.Syncfs)
		host.StartTimer(time.Hour, func() error { return local.Unlink(path) })
		return local.Create(path)
	}, []string{"/a"}), "[[create/a syncfs unlink/a] []]", "[[create/a unlink/a syncfs] []]")
}

func TestTimerFiresBeforeAndDuringEachConcurrentSync(t *testing.T) {
	histories := listHistories(t, func(_ int, local disk.Disk, host wire.Host, path string) error {
		host.StartTimer(time.Hour, func() error { return local.Create("/timer") })
		return errors.Join(local.Create(path), host.SyncConcurrently(func() error { return errors.Join(local.Fsync(path), local.Fsync("/")) }))
	}, []string{"/a"})
	requireHistories(t, histories, "[[create/a create/timer fsync/a fsync/] []]",
		"[[create/a create/timer fsync/a(concurrent) fsync/] []]", "[[create/a fsync/a create/timer fsync/(concurrent)] []]")
}

func skipIdlePeriodIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("the idle period of a periodic task is slow under the race detector")
	}
}

type periodicTask func(local disk.Disk, tickCount int) error

// recordPeriodicTask records a server that creates /1 to /40 and then calls runTask periodically.
func recordPeriodicTask(t *testing.T, idleDuration time.Duration, runTask periodicTask) ([]*Trace, error) {
	skipIdlePeriodIfShort(t)
	return recordIdlePaths(t, idleDuration, func(_ int, local disk.Disk, host wire.Host, _ string) (err error) {
		var runTick func() error
		tickCount := 0
		runTick = func() error {
			host.StartTimer(time.Second, runTick)
			tickCount++
			return runTask(local, tickCount)
		}
		host.StartTimer(time.Second, runTick)
		for index := range 40 {
			err = errors.Join(err, local.Create(fmt.Sprint("/", index+1)))
		}
		return err
	}, []string{"/a"})
}

// recordsUnlink reports whether some execution of recordPeriodicTask has the unlink of /40.
func recordsUnlink(t *testing.T, idleDuration time.Duration, runTask periodicTask) bool {
	return slices.ContainsFunc(testutil.RequireValue(recordPeriodicTask(t, idleDuration, runTask))(t), func(recorded *Trace) bool {
		return slices.ContainsFunc(recorded.Events, func(event trace.Event) bool { return event.Op == trace.Unlink && event.Path == "/40" })
	})
}

func recordsExpiry(t *testing.T, expiryTick int, syncsEachTick bool) bool {
	return recordsUnlink(t, 0, func(local disk.Disk, tickCount int) error {
		if tickCount == expiryTick {
			return local.Unlink("/40")
		} else if syncsEachTick {
			return local.Syncfs()
		}
		return nil
	})
}

func TestLateWorkOfAPeriodicTaskIsRecorded(t *testing.T) {
	for expiryTick, syncsEachTick := range map[int]bool{30: false, 600: true, 86_400: false} {
		if !recordsExpiry(t, expiryTick, syncsEachTick) {
			t.Errorf("no execution has the disk call of tick %d", expiryTick)
		}
	}
}

func TestPeriodicTaskReachesEveryFileOfTheWorkload(t *testing.T) {
	if !recordsUnlink(t, 0, func(local disk.Disk, tickCount int) error {
		if tickCount > 40 {
			return nil
		}
		return local.Unlink(fmt.Sprint("/", tickCount))
	}) {
		t.Error("no execution has the unlink of the last file")
	}
}

func TestCostlyPeriodicTaskReachesEveryFileOfTheWorkload(t *testing.T) {
	if !recordsUnlink(t, time.Minute, func(local disk.Disk, tickCount int) (err error) {
		if tickCount > 40 {
			return nil
		}
		for range 5000 {
			err = errors.Join(err, local.Syncfs())
		}
		return errors.Join(err, local.Unlink(fmt.Sprint("/", tickCount)))
	}) {
		t.Error("no execution has the unlink of the last file")
	}
}

func TestIdleDurationWithTooManyTimersIsALimit(t *testing.T) {
	executions := testutil.RequireValue(recordPeriodicTask(t, 1000*time.Hour, func(disk.Disk, int) error { return nil }))(t)
	if message := executions[len(executions)-1].Execution.Errors; !strings.Contains(fmt.Sprint(message), "periodic task") {
		t.Errorf("the last execution has the errors %q, expected one that names the periodic task", message)
	}
}

func TestPeriodicTaskRunsForTheIdleDuration(t *testing.T) {
	for idleSeconds, expected := range map[time.Duration]bool{199_990: false, 200_000: true} {
		isRecorded := recordsUnlink(t, idleSeconds*time.Second, func(local disk.Disk, tickCount int) error {
			if tickCount != 200_000 {
				return nil
			}
			return local.Unlink("/40")
		})
		if isRecorded != expected {
			t.Errorf("after %d idle seconds, the presence of the unlink is %v, expected %v", idleSeconds, isRecorded, expected)
		}
	}
}

func TestPeriodicTaskThatReadsTheClockIsRecorded(t *testing.T) {
	requireHistories(t, listHistories(t, func(_ int, local disk.Disk, host wire.Host, path string) error {
		creationTime, tickTime := host.Now(), host.Now()
		var runTick func() error
		runTick = func() error {
			if elapsed := host.Now().Sub(tickTime); elapsed < time.Minute {
				t.Errorf("a timer of one minute has fired after %v", elapsed)
			}
			if tickTime = host.Now(); tickTime.Sub(creationTime) >= 10*time.Hour {
				return local.Unlink(path)
			}
			host.StartTimer(time.Minute, runTick)
			return nil
		}
		host.StartTimer(time.Minute, runTick)
		return local.Create(path)
	}, []string{"/a"}), "[[create/a unlink/a] []]")
}
