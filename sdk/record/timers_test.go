package record

import (
	"testing"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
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
