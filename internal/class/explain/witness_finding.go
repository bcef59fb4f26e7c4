package explain

import (
	"slices"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/result/report"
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
