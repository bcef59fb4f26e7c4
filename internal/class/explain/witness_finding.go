package explain

import (
	"errors"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/sdk/task"
)

// AddWitnessFinding adds a finding whose only known state is that of witness. PredictVerdict ignores it.
func (e *Explanation) AddWitnessFinding(found *report.Finding, witness persistence.Set) error {
	roots, err := e.table.Import(e.Guards)
	if err != nil {
		return err
	}
	index := 0
	for index < len(e.Categories) && e.Categories[index].Finding != nil && e.Categories[index].Finding.ID < found.ID {
		index++
	}
	e.Categories = slices.Insert(e.Categories, index, Category{Finding: found, Witness: witness})
	e.Guards = e.table.Export(slices.Insert(roots, index, e.table.ProjectOntoStates(e.table.NewSingleton(witness))))
	return nil
}

// ExportRejected returns two roots: the pairs that fail, and those that were not explored.
func (e *Explanation) ExportRejected() guard.Exported {
	return e.table.Export([]guard.Guard{e.failed, e.unexplored})
}

// ImportRejected is the inverse of ExportRejected.
func (e *Explanation) ImportRejected(rejected guard.Exported) error {
	roots, err := e.table.Import(rejected)
	if err != nil {
		return err
	}
	if len(roots) != 2 {
		return fmt.Errorf("rejected has %d roots, expected 2", len(roots))
	}
	e.failed, e.unexplored = roots[0], roots[1]
	return nil
}

// AddLimits makes the states of classes, which has one root per limit, unexplorable unless they fail. PredictVerdict ignores them.
func (e *Explanation) AddLimits(limits []task.LimitError, classes guard.Exported) error {
	if len(limits) == 0 {
		return nil
	}
	roots, err := e.table.Import(e.Guards)
	added, addedErr := e.table.Import(classes)
	if err = errors.Join(err, addedErr); err != nil {
		return err
	}
	if len(added) != len(limits) {
		return fmt.Errorf("%d limits have %d classes", len(limits), len(added))
	}
	for index, class := range added {
		known := slices.IndexFunc(e.Categories, func(other Category) bool { return other.Limit != nil && *other.Limit == limits[index] })
		if known < 0 {
			known, e.Categories, roots = len(roots), append(e.Categories, Category{Limit: &limits[index]}), append(roots, guard.False)
		}
		roots[known] = e.table.Or(roots[known], e.table.ProjectOntoStates(class))
	}
	e.Guards = e.table.Export(roots)
	return nil
}

// RestoreExplanation returns the explanation with the given fields, to add to and to count. It predicts no verdict before ImportRejected.
func RestoreExplanation(table *guard.Table, guards guard.Exported, categories []Category) *Explanation {
	return &Explanation{Guards: guards, Categories: categories, table: table, failed: guard.False, unexplored: guard.True}
}
