package differential

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/stripefs"
)

// fault breaks a recording or its recovery as a bug in stripefs would, so that the comparisons cover
// failing states of the file system too.
type fault struct {
	name          string
	changeTrace   func(*rand.Rand, *trace.Trace)
	changeProgram func(*rand.Rand, *task.Program)
}

const noFault = "none"

func listFaults() []fault {
	return []fault{
		{name: "no syncs", changeTrace: func(_ *rand.Rand, t *trace.Trace) {
			skipEvents(t, func(event *trace.Event) bool { return event.Op.IsSync() })
		}},
		{name: "some syncs skipped", changeTrace: func(random *rand.Rand, t *trace.Trace) {
			skipEvents(t, func(event *trace.Event) bool { return event.Op.IsSync() && random.IntN(3) == 0 })
		}},
		{name: "some disk calls skipped", changeTrace: func(random *rand.Rand, t *trace.Trace) {
			skipEvents(t, func(event *trace.Event) bool {
				return slices.Contains([]trace.Op{trace.Truncate, trace.Write, trace.Setxattr, trace.Unlink}, event.Op) && random.IntN(4) == 0
			})
		}},
		{name: "weaker model than assumed", changeTrace: func(random *rand.Rand, t *trace.Trace) {
			model := pickOne(random, "unordered", "btrfs", "posix")
			for index := range t.Servers {
				t.Servers[index].Model = model
			}
		}},
		{name: "misplaced or corrupt write", changeTrace: corruptWrites},
		{name: "recovery phase skipped", changeProgram: func(random *rand.Rand, program *task.Program) {
			pickRepairPhase(random, program).Run = func(task.Context, string) error { return nil }
		}},
		{name: "recovery task fails", changeProgram: breakRecoveryTask},
	}
}

// pickRepairPhase returns one of the phases from stripefs.GetRecoveryPhases that follow the scan.
func pickRepairPhase(random *rand.Rand, program *task.Program) *task.Phase {
	repairs := stripefs.GetRecoveryPhases()
	name := repairs[1+random.IntN(len(repairs)-1)].Name
	return &program.Recovery[slices.IndexFunc(program.Recovery, func(phase task.Phase) bool { return phase.Name == name })]
}

func skipEvents(t *trace.Trace, isSkipped func(*trace.Event) bool) {
	for index := range t.Events {
		if event := &t.Events[index]; isSkipped(event) {
			*event = trace.Event{Op: trace.Mark, Name: "skipped", Process: event.Process, Call: event.Call, Site: event.Site}
		}
	}
}

func corruptWrites(random *rand.Rand, t *trace.Trace) {
	for index := range t.Events {
		event := &t.Events[index]
		if event.Op != trace.Write || event.Process < stripefs.MetadataServerCount || len(event.Data) == 0 {
			continue
		}
		switch random.IntN(4) {
		case 0:
			event.Data = bytes.Clone(event.Data)
			event.Data[random.IntN(len(event.Data))] ^= 1
		case 1:
			event.Offset += pickOne[int64](random, 1, 4096)
		}
	}
}

// breakRecoveryTask makes the tasks of one phase, for about half of its keys, end in an error, a
// panic or a limit.
func breakRecoveryTask(random *rand.Rand, program *task.Program) {
	phase := pickRepairPhase(random, program)
	run, parity, mode := phase.Run, random.IntN(2), random.IntN(4)
	phase.Run = func(context task.Context, key string) error {
		err := run(context, key)
		sum := 0
		for _, character := range []byte(key) {
			sum += int(character)
		}
		switch {
		case key == "" || sum%2 != parity:
			return err
		case mode == 0:
			panic("injected panic")
		case mode == 1, mode == 2 && sum%4 < 2:
			return errors.New("injected error")
		}
		return &task.LimitError{Reason: "injected limit", Source: "fault_test.go"}
	}
}
