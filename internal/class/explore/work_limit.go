package explore

import "errors"

// ErrWorkLimit is the error of an exploration that has reached Options.WorkLimit. Its result has the leaves of the finished tasks.
var ErrWorkLimit = errors.New("the exploration has reached its limit on work")

// workExhaustion is the panic that unwinds all functions of such an exploration.
type workExhaustion struct{}

func (x *explorer) enforceWorkLimit() {
	if x.options.WorkLimit > 0 && x.getWork() > x.options.WorkLimit {
		panic(workExhaustion{})
	}
}

// runWithinWorkLimit is runPhases with the error ErrWorkLimit.
func (x *explorer) runWithinWorkLimit(first, end int) (err error) {
	defer func() {
		if recovered := recover(); recovered == (workExhaustion{}) {
			err = ErrWorkLimit
		} else if recovered != nil {
			panic(recovered)
		}
	}()
	return x.runPhases(first, end)
}
