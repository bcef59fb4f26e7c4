package record

import (
	"errors"
	"fmt"
	"runtime"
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

func skipProbeIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("the probe of a periodic task is slow under the race detector")
	}
}

// recordPeriodicTask records a server that creates /1 to /40 and then calls runTask periodically.
func recordPeriodicTask(t *testing.T, runTask func(local disk.Disk, tickCount int) error) ([]*Trace, error) {
	skipProbeIfShort(t)
	return recordPaths(t, func(_ int, local disk.Disk, host wire.Host, _ string) (err error) {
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
func recordsUnlink(t *testing.T, runTask func(local disk.Disk, tickCount int) error) bool {
	return slices.ContainsFunc(testutil.RequireValue(recordPeriodicTask(t, runTask))(t), func(recorded *Trace) bool {
		return slices.ContainsFunc(recorded.Events, func(event trace.Event) bool { return event.Op == trace.Unlink && event.Path == "/40" })
	})
}

func recordsExpiry(t *testing.T, expiryTick int, syncsEachTick bool) bool {
	return recordsUnlink(t, func(local disk.Disk, tickCount int) error {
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
	if !recordsUnlink(t, func(local disk.Disk, tickCount int) error {
		if tickCount > 40 {
			return nil
		}
		return local.Unlink(fmt.Sprint("/", tickCount))
	}) {
		t.Error("no execution has the unlink of the last file")
	}
}

func TestCostlyPeriodicTaskReachesEveryFileOfTheWorkload(t *testing.T) {
	if !recordsUnlink(t, func(local disk.Disk, tickCount int) (err error) {
		if tickCount > 40 {
			return nil
		}
		for range probeBudget / 20 {
			err = errors.Join(err, local.Syncfs())
		}
		return errors.Join(err, local.Unlink(fmt.Sprint("/", tickCount)))
	}) {
		t.Error("no execution has the unlink of the last file")
	}
}

func TestPeriodicTaskWithEndlessNewWorkIsALimit(t *testing.T) {
	executions := testutil.RequireValue(recordPeriodicTask(t, func(local disk.Disk, tickCount int) error {
		if tickCount%(probeBudget/2) != 0 {
			return nil
		}
		return local.Unlink(fmt.Sprint("/", tickCount/(probeBudget/2)))
	}))(t)
	if message := executions[len(executions)-1].Execution.Errors; !strings.Contains(fmt.Sprint(message), "periodic task") {
		t.Errorf("the last execution has the errors %q, expected one that names the periodic task", message)
	}
}

func expectMissingUnlink(t *testing.T, description string, isRecorded bool) {
	var violation error
	if !isRecorded {
		violation = errors.New("no execution has the unlink")
	}
	testutil.ExpectKnownBug(t, description, violation)
}

func TestWorkOfAPeriodicTaskBeyondTheProbeIsRecorded(t *testing.T) {
	expectMissingUnlink(t, "a periodic task stops at probeBudget", recordsExpiry(t, 2*probeBudget, false))
}

func TestPeriodicTaskThatReadsTheClockIsRecorded(t *testing.T) {
	startTime := time.Now()
	expectMissingUnlink(t, "timers do not advance time.Now", recordsUnlink(t, func(local disk.Disk, _ int) error {
		if time.Since(startTime) < 10*time.Hour {
			return nil
		}
		startTime = time.Now()
		return errors.Join(local.Unlink("/40"), local.Create("/40"))
	}))
}

func TestAfterFuncOfALateTickIsRefused(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 0 // A sampled allocation could show the timer.
	_, err := recordPeriodicTask(t, func(_ disk.Disk, tickCount int) error {
		if tickCount == 1000 {
			time.AfterFunc(time.Hour, func() {})
		}
		return nil
	})
	var violation error
	if err == nil {
		violation = errors.New("the recording is not refused")
	}
	testutil.ExpectKnownBug(t, "the probe of periodic tasks is not searched for time.AfterFunc", violation)
}
