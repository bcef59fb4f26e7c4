package lifecycle

import (
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/ownership"
	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/task"
)

// preimageLevel is the part of the application that has run on all first crashes.
type preimageLevel uint8

const (
	noPreimages preimageLevel = iota
	classifierPreimages
	oraclePreimages
)

// listPreimageKeys returns the keys of v in Runner.preimageLevels.
func (v *scenarioView) listPreimageKeys() []int {
	if v.ranks == nil {
		return []int{ownership.Shared}
	}
	return v.ranks
}

func (r *Runner) getPreimageLevel(scenario *scenarioView) preimageLevel {
	level := oraclePreimages
	for _, key := range scenario.listPreimageKeys() {
		level = min(level, r.preimageLevels[key])
	}
	return max(level, r.preimageLevels[ownership.Shared])
}

func (r *Runner) raisePreimageLevel(scenario *scenarioView, level preimageLevel) {
	for _, key := range scenario.listPreimageKeys() {
		r.preimageLevels[key] = max(r.preimageLevels[key], level)
	}
}

// learnPreimages explores the classifier of scenario, or the application's oracle if that has run or compares no checksum.
func (r *Runner) learnPreimages(scenario *scenarioView, runBudget int64) error {
	if r.getPreimageLevel(scenario) == noPreimages {
		explored, err := r.runClassifier(guard.NewTable(r.graph), scenario, runBudget)
		if err != nil {
			return err
		}
		for algorithm := range checksum.AlgorithmCount {
			if comparesChecksums(explored, algorithm) {
				return nil
			}
		}
	}
	_, err := r.exploreOracle(scenario, runBudget)
	return err
}

// exploreOracle runs the application's oracle of scenario on all first crashes.
func (r *Runner) exploreOracle(scenario *scenarioView, runBudget int64) (explore.Result, error) {
	r.raisePreimageLevel(scenario, oraclePreimages)
	program := task.Program{Recovery: r.program.Recovery, Oracle: scenario.oracle}
	return explore.FindClasses(guard.NewTable(r.graph), program, explore.Options{RunBudget: runBudget, SkipsLossSearch: true})
}
