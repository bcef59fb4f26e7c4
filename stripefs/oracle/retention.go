package oracle

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
	"lakemoor.example/crashcut/stripefs"
)

// declaredRetention is what the ranks of a scenario have declared in the Save of the step number.
type declaredRetention struct {
	number          int64
	isPending       bool
	retainedNumbers []int64
}

func (d *declaredRetention) addCall(number int64, call *record.Call) {
	if call.Name == checkpoint.OptionsCall || call.Name == checkpoint.PendingCall || call.Name == checkpoint.RetainedCall {
		if d.number != number {
			*d = declaredRetention{number: number}
		}
		if d.isPending = d.isPending || call.Name == checkpoint.PendingCall; call.Name == checkpoint.RetainedCall {
			d.retainedNumbers = append(d.retainedNumbers, call.Offset)
		}
	}
}

// listExemptSteps returns the listed steps that may outlive keep: the declared ones, and the fallback of a pending step.
// Any other is an error.
func (r *checkpointRestart) listExemptSteps(session *stripefs.Session, keep int) (numbers []int64, err error) {
	listed, err := checkpoint.ListSteps(session.GetClient(), r.directory.path)
	needsFallback := r.retention.isPending
	for _, step := range slices.Backward(listed[:max(0, len(listed)-keep)]) {
		switch {
		case slices.Contains(r.retention.retainedNumbers, step.Number):
			numbers = append(numbers, step.Number)
		case needsFallback:
			numbers, needsFallback = append(numbers, step.Number), false
		default:
			err = newFailure(damageStepNotPruned, r.directory.path, fmt.Sprintf("at most keep=%d steps", keep), fmt.Sprint(len(listed)))
		}
	}
	return numbers, attributeError(wrapError(err, damageRestoreFailed, r.directory.path), checkpoint.Save)
}

// largestCheckedKeep bounds listDeclaredKeeps.
const largestCheckedKeep = 10_000

// listDeclaredKeeps returns the keep that Save declares for each argument from 0 on, or 0 if it declares none.
var listDeclaredKeeps = sync.OnceValue(func() []int {
	rank, declared := new(localRank), make([]int, largestCheckedKeep+1)
	rank.StartServer = func(int) (wire.Handler, error) { return nil, errors.ErrUnsupported }
	for keep := 1; keep < len(declared); keep++ {
		session := stripefs.NewSession(rank)
		session.SetCallAmender(func(call *record.Call) {
			if call.Name == checkpoint.OptionsCall {
				declared[keep] = int(call.Offset)
			}
		})
		// Its first request fails.
		_ = checkpoint.Save(session, nil, checkpoint.Options{Directory: "/", Step: 1, Layout: checkpoint.FilePerRank, Keep: keep})
	}
	return declared
})

// checkDeclaredKeep requires that no other argument of Save gives a keep of the trace. A Go program calls Save
// directly, so its trace has only what the library declares.
func (r *checkpointRestart) checkDeclaredKeep() error {
	for _, step := range r.directory.steps {
		if site := step.ranks[0].call.Site; site == trace.None || !strings.HasSuffix(r.trace.Sites[site].File, ".go") {
			continue
		}
		if step.keep == 0 && !step.isMoved && listDeclaredKeeps()[1] == 0 {
			return &task.LimitError{Reason: "Save does not declare Options.Keep with checkpoint.OptionsCall", Source: "the test for retention"}
		}
		if step.keep == 0 {
			continue
		}
		for keep, declared := range listDeclaredKeeps() {
			if declared != step.keep || keep == declared {
				continue
			}
			damage := damageRetainedStepLost
			if declared > keep {
				damage = damageStepNotPruned
			}
			expected := fmt.Sprintf("keep=%d, as the caller has asked", keep)
			return attributeError(newFailure(damage, r.directory.path, expected, fmt.Sprintf("keep=%d", declared)), checkpoint.Save)
		}
	}
	return nil
}
