package statespace

import (
	"context"
	"sync/atomic"
)

// Interrupt ends the counts whose WorkBudget has it. It unwinds their stack: an exhausted budget would instead yield deferred
// counts, which must depend on the input alone. A count modifies nothing that it shares with another.
type Interrupt struct{ isSet atomic.Bool }

// abortIfSet has no effect on a nil i.
func (i *Interrupt) abortIfSet() {
	if i != nil && i.isSet.Load() {
		panic(i)
	}
}

// RunInterruptibly returns the error of run, or the cause of the end of ctx if that has interrupted a count. The counts with
// the interrupt must be on the goroutine of run, and their solvers and batches are unusable afterwards.
func RunInterruptibly(ctx context.Context, run func(*Interrupt) error) (err error) {
	interrupt := new(Interrupt)
	interrupt.isSet.Store(ctx.Err() != nil)
	defer context.AfterFunc(ctx, func() { interrupt.isSet.Store(true) })()
	defer func() {
		if value := recover(); value == interrupt {
			err = context.Cause(ctx)
		} else if value != nil {
			panic(value)
		}
	}()
	return run(interrupt)
}
