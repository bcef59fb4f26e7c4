package tally

import (
	"encoding/json"
	"fmt"
	"math/big"

	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/report"
	"lakemoor.example/crashcut/internal/statespace"
)

// version1Task is a unit of payload version 1, which tallied a region and reported it by itself. Only the data of a
// cluster that was upgraded in the middle of a job holds one. A job can have many of them but only one join unit,
// so each is finished in one unit.
type version1Task struct {
	Region statespace.Region `json:"region"`
	// IsInTotal is whether an ancestor has added the size of the region to the total.
	IsInTotal bool  `json:"in_total"`
	Budget    int64 `json:"budget"`
	Reserve   int64 `json:"reserve"`
	// Counts holds the finished counts of the region, by their numbers of terms.
	Counts  map[int]*big.Int `json:"counts"`
	Classes job.Hash         `json:"classes"`
}

func (u *unitRun) runVersion1Task(encoded []byte) error {
	task := version1Task{Counts: map[int]*big.Int{}}
	if err := json.Unmarshal(encoded, &task); err != nil {
		return inputError{fmt.Errorf("invalid tally payload: %w", err)}
	}
	t, err := u.loadTallier(task.Classes, statespace.NewVersion1Space)
	if err != nil {
		return err
	}
	if err := t.space.ValidateRegion(task.Region); err != nil {
		return inputError{err}
	}
	t.addCounts(task.Region, 0, task.Counts, noLimit, &u.meter)
	var p part
	if t.addCounts(task.Region, t.getTermCount(), task.Counts, max(0, task.Budget), &u.meter) {
		p = t.newRegionPart(task.Region, t.getTermCount(), task.Counts)
	} else {
		p = t.countLongestPrefix(task.Region, task.Counts, task.Reserve, &u.meter)
	}
	if u.result.Summary = t.summarizeParts([]part{p}, task.Counts[0]); !task.IsInTotal {
		u.result.Summary.States.Total = report.NewCount(task.Counts[0])
	}
	return nil
}
