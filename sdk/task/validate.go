package task

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/taskrules"
)

// The damage of a task that returns an error other than a *Failure, and of one that panics.
const (
	DamageError = "task returned an error"
	DamagePanic = "task panicked"
)

// ValidatePhases returns an error that names the first invalid phase of p.
func (p Program) ValidatePhases() error {
	isUsedName := map[string]bool{}
	for index, phase := range slices.Concat(p.Recovery, p.Oracle) {
		switch {
		case isUsedName[phase.Name]:
			return fmt.Errorf("two phases have the name %q", phase.Name)
		case phase.Run == nil:
			return fmt.Errorf("phase %q has no Run function", phase.Name)
		case phase.Layer != "" && phase.Layer.GetIndex() < 0:
			return fmt.Errorf("phase %q has the layer %q, expected one of %q", phase.Name, phase.Layer, layers)
		case phase.IsIndependent && index < len(p.Recovery):
			return fmt.Errorf("recovery phase %q sets IsIndependent, which only an oracle phase may", phase.Name)
		}
		isUsedName[phase.Name] = true
	}
	return nil
}

// DescribeError returns what is reported if a task of p returns err. Exactly one result is not nil.
func (p *Phase) DescribeError(err error) (*Failure, *LimitError) {
	if limit, isLimit := errors.AsType[*LimitError](err); isLimit {
		return nil, limit
	}
	failure := Failure{Damage: DamageError, Message: err.Error()}
	if described, isFailure := errors.AsType[*Failure](err); isFailure {
		failure = *described
	} else if panicked, isPanic := errors.AsType[*taskrules.PanicError](err); isPanic {
		if limit, isLimit := panicked.Value.(*LimitError); isLimit {
			return nil, limit
		}
		failure.Damage = DamagePanic
	}
	phaseLayer := cmp.Or(p.Layer, Filesystem)
	if failure.Layer = cmp.Or(failure.Layer, phaseLayer); failure.Layer.GetIndex() < 0 {
		message := fmt.Sprintf("the failure %q has the layer %q, expected one of %q", failure.Message, failure.Layer, layers)
		failure = Failure{Layer: phaseLayer, Damage: DamageError, File: failure.File, Message: message}
	}
	return &failure, nil
}
