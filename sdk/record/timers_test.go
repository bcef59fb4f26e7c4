package record

import (
	"errors"
	"slices"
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

// recordsExpiry reports whether some execution has the unlink that a periodic task makes in its run expiryTick.
func recordsExpiry(t *testing.T, expiryTick int, syncsEachTick bool) bool {
	skipProbeIfShort(t)
	executions := testutil.RequireValue(recordPaths(t, func(_ int, local disk.Disk, host wire.Host, path string) error {
		var runTick func() error
		tickCount := 0
		runTick = func() error {
			host.StartTimer(time.Second, runTick)
			if tickCount++; tickCount == expiryTick {
				return local.Unlink(path)
			} else if syncsEachTick {
				return local.Syncfs()
			}
			return nil
		}
		host.StartTimer(time.Second, runTick)
		return local.Create(path)
	}, []string{"/a"}))(t)
	return slices.ContainsFunc(executions, func(recorded *Trace) bool {
		return slices.ContainsFunc(recorded.Events, func(event trace.Event) bool { return event.Op == trace.Unlink })
	})
}

func TestLateWorkOfAPeriodicTaskIsRecorded(t *testing.T) {
	for expiryTick, syncsEachTick := range map[int]bool{30: false, 600: true, 86_400: false} {
		if !recordsExpiry(t, expiryTick, syncsEachTick) {
			t.Errorf("no execution has the disk call of tick %d", expiryTick)
		}
	}
}

func TestWorkOfAPeriodicTaskBeyondTheProbeIsRecorded(t *testing.T) {
	var violation error
	if !recordsExpiry(t, 2*probeBudget, false) {
		violation = errors.New("no execution has the disk call")
	}
	testutil.ExpectKnownBug(t, "a periodic task stops at probeBudget", violation)
}
