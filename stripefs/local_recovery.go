package stripefs

import (
	"slices"
	"strconv"
	"syscall"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// recoverLocally runs the part of Recover that a server can run alone: the phases before scanPhase, in which a variant
// replays its logs, and staleDataPhase. It omits each task that reads another disk.
func recoverLocally(server int, local disk.Disk) error {
	phases := GetRecoveryPhases()
	phases = phases[:max(0, slices.IndexFunc(phases, func(phase task.Phase) bool { return phase.Name == scanPhase }))]
	for index, phase := range phases {
		phases[index].Run = func(context task.Context, key string) error {
			if err := phase.Run(context, key); getErrno(err) != syscall.EREMOTE {
				return err
			}
			return nil
		}
	}
	tracksLength, err := readTracksLength(local)
	if tracksLength {
		spawnTasks := func(context task.Context, _ string) error {
			return context.SpawnForEachName(staleDataPhase, strconv.Itoa(server)+"/", server, chunksPath)
		}
		phases = append(phases, task.Phase{Name: scanPhase, Keys: []string{""}, Run: spawnTasks},
			task.Phase{Name: staleDataPhase, Run: withObjectKey(trimStaleData), ZeroesCutPages: true})
	}
	if len(phases) == 0 || err != nil {
		return err
	}
	disks := slices.Repeat([]disk.Disk{disk.Unreadable{Disk: discardingDisk{}, Err: syscall.EREMOTE}}, ServerCount)
	disks[server] = local
	return runSteps(local.Syncfs, func() error { return task.Program{Recovery: phases}.Recover(disks) })
}

// discardingDisk ignores all changes. It has no reads.
type discardingDisk struct{ disk.Disk }

func (discardingDisk) Create(string) error                 { return nil }
func (discardingDisk) Mkdir(string) error                  { return nil }
func (discardingDisk) Link(_, _ string) error              { return nil }
func (discardingDisk) Unlink(string) error                 { return nil }
func (discardingDisk) Rmdir(string) error                  { return nil }
func (discardingDisk) Rename(_, _ string) error            { return nil }
func (discardingDisk) WriteAt(string, []byte, int64) error { return nil }
func (discardingDisk) Truncate(string, int64) error        { return nil }
func (discardingDisk) Trim(string, int64) error            { return nil }
func (discardingDisk) SetAttribute(_, _, _ string) error   { return nil }
func (discardingDisk) Fsync(string) error                  { return nil }
func (discardingDisk) Fdatasync(string) error              { return nil }
func (discardingDisk) Syncfs() error                       { return nil }
