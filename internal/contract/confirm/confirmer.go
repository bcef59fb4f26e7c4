package confirm

import (
	"reflect"
	"slices"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/contract/graph"
	"lakemoor.example/crashcut/internal/contract/secondcrash"
	"lakemoor.example/crashcut/internal/recorder"
	"lakemoor.example/crashcut/sdk/instrument"
)

// nodeWork is the work of visiting a node, a step or a literal.
const nodeWork = 100

// Servers runs the executions of one class.
type Servers interface {
	// ReproduceFailure records plan, and reports whether that adds a cause to those of ListCauses.
	ReproduceFailure(plan Plan) (hasNewCause bool, err error)
	// ListCauses returns the causes that recorded executions are known to have.
	ListCauses() []Cause
	// ListAssumptions returns those of the findings of recorded executions.
	ListAssumptions() []string
	// ChargeWork counts work beyond the solvers' steps, and reports whether the confirmation must end.
	ChargeWork(work explore.Work) (isOverBudget bool)
}

// Confirmer resolves the suspects of one class.
type Confirmer struct {
	index   *classIndex
	servers Servers
	// refutedCubes hold on no servers with the declared guarantees.
	refutedCubes []guard.Guard
	attempts     []attempt
}

type attempt struct {
	plan          Plan
	isSecondCrash bool
}

// NewConfirmer returns the confirmer of class, whose contract graph is g.
func NewConfirmer(class *recorder.Class, g *graph.Graph, placement instrument.Placement, servers Servers) *Confirmer {
	return &Confirmer{index: newClassIndex(class, g, placement), servers: servers}
}

func (c *Confirmer) getGraphWork() explore.Work {
	return nodeWork * explore.Work(c.index.graph.GetNodeCount()+len(c.index.Steps))
}

// CountRefutations returns the number of minimal cubes that guarantees have refuted.
func (c *Confirmer) CountRefutations() int { return len(c.refutedCubes) }

// ResolveSuspect reports whether each crash of suspect is refuted, or has a cause that a recorded execution has too.
func (c *Confirmer) ResolveSuspect(suspect Suspect) (isResolved bool, err error) {
	table := c.index.graph.Table
	c.index.isJobKill = suspect.IsJobKill
	for _, sample := range suspect.Samples {
		if _, err := c.resolveModel(suspect, sample, guard.True); err != nil {
			return false, err
		}
	}
	// openCubes were neither refuted nor reproduced. A later cause may still cover them.
	var openCubes []guard.Guard
	for {
		var model guard.Cube
		remaining := excludeCauses(table, c.index.callNodes, c.index.tails, suspect.Assertion, c.servers.ListCauses())
		unrefuted := table.Or(c.refutedCubes...).Not()
		if suspect.IsSecondCrash {
			unrefuted = table.And(unrefuted, suspect.Pairs.Passing)
		}
		switch answer := remaining.solveUnion(suspect.Guards, table.And(unrefuted, table.Or(openCubes...).Not()), &model); {
		case answer == guard.Unsatisfiable:
			return len(openCubes) == 0 || remaining.solveUnion(suspect.Guards, unrefuted, nil) == guard.Unsatisfiable, nil
		case answer == guard.Unknown || c.servers.ChargeWork(c.getGraphWork()):
			return false, nil
		}
		open, err := c.resolveModel(suspect, model, remaining.condition)
		if err != nil {
			return false, err
		}
		if open != guard.False {
			openCubes = append(openCubes, open)
		}
	}
}

// resolveModel refutes model or finds a new cause, and otherwise returns an open cube that includes model.
func (c *Confirmer) resolveModel(suspect Suspect, model guard.Cube, lacksCauses guard.Guard) (open guard.Guard, err error) {
	table := c.index.graph.Table
	failing, solver := table.Or(suspect.Guards...), table.NewSolver()
	// Most literals of an implicant only say how the check has passed its earlier steps.
	minimal := minimizeLiterals(findImplicant(table, failing, model), func(literals []guard.Guard) bool {
		return !c.servers.ChargeWork(nodeWork*explore.Work(len(literals))) &&
			solver.Solve(table.And(table.And(literals...), failing.Not()), solverStepBudget, nil) == guard.Unsatisfiable
	})
	isRefuted := func(literals []guard.Guard) bool {
		c.servers.ChargeWork(c.getGraphWork())
		return c.index.isRefuted(buildCube(table, literals))
	}
	for _, literals := range [][]guard.Guard{minimal, append(findImplicant(table, lacksCauses, model), minimal...)} {
		if isRefuted(literals) {
			c.refutedCubes = append(c.refutedCubes, table.And(minimizeLiterals(literals, isRefuted)...))
			return guard.False, nil
		}
		if hasNewCause, err := c.reproduceCube(suspect, buildCube(table, literals)); hasNewCause || err != nil {
			return guard.False, err
		}
	}
	return table.And(minimal...), nil
}

// reproduceCube tries the plan for the servers that force most first, because it also suits those that force less.
func (c *Confirmer) reproduceCube(suspect Suspect, cube guard.Cube) (hasNewCause bool, err error) {
	changeLists := [][]secondcrash.Change{nil}
	if suspect.IsSecondCrash {
		// The exact changes come last, because a plan cannot place the directories that restart makes.
		changes := suspect.Pairs.ListRestartChanges(cube)
		changeLists = [][]secondcrash.Change{secondcrash.CoarsenChanges(changes), nil, changes}
	}
	for _, restartChanges := range changeLists {
		for _, model := range []serverModel{metadataJournals, dataJournals, guaranteedServers} {
			plan, isFound := c.index.derivePlan(cube, restartChanges, model)
			current := attempt{plan, suspect.IsSecondCrash}
			if !isFound ||
				slices.ContainsFunc(c.attempts, func(other attempt) bool { return reflect.DeepEqual(other, current) }) {
				continue
			}
			c.attempts = append(c.attempts, current)
			if hasNewCause, err = c.servers.ReproduceFailure(plan); hasNewCause || err != nil {
				return hasNewCause, err
			}
		}
	}
	return false, nil
}
