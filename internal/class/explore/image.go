package explore

import (
	"encoding/binary"
	"fmt"
	"slices"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/branch"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/task"
)

// ImageJudge runs a program on whole images, and branches only on the cut.
type ImageJudge struct {
	program  task.Program
	explorer *explorer
	builder  *image.Builder
	// crashed is the current image, and disks are its disks.
	crashed    *image.Image
	disks      []disk.Disk
	engine     *branch.Engine
	imageCount int
	// oracleRuns is keyed by the hash of the recovered image.
	oracleRuns map[digest.Hash]oracleRun
	// outcomes is keyed by the guards and errors of the leaves, which thousands of images have in common.
	outcomes  map[string]Outcome
	keyBuffer []byte
	// cuts caches the results of listCuts.
	cuts map[guard.Guard][]Rejection
}

type oracleRun struct {
	outcome Outcome
	// tables are the scratch tables that the oracle used, and that recovery did not.
	tables []string
}

// NewImageJudge returns a judge for the states of graph.
func NewImageJudge(graph *persistence.Graph, program task.Program) *ImageJudge {
	engine := branch.NewEngine(guard.NewTable(graph))
	builder := image.NewBuilder(graph)
	crashed := builder.Build(graph.NewSet())
	return &ImageJudge{
		program: program, explorer: newExplorer(engine, program, make([]disk.Disk, len(graph.Trace.Servers)), 0),
		builder: builder, crashed: crashed, disks: crashed.GetDisks(), engine: engine, oracleRuns: map[digest.Hash]oracleRun{},
		outcomes: map[string]Outcome{}, cuts: map[guard.Guard][]Rejection{},
	}
}

// JudgeImage recovers the image of state and returns the cuts for which it does not pass. Images
// that recovery makes equal share one run of the oracle, and so one outcome. It judges some images
// twice, and returns branch.ErrNondeterministic if the calls differ. A failure has only its layer,
// damage and file. Equal outcomes usually share their memory, which the caller must not modify.
func (j *ImageJudge) JudgeImage(state persistence.Set) (Outcome, error) {
	if j.imageCount++; j.imageCount%repeatInterval == 1 {
		if err := j.verifyDeterminism(state); err != nil {
			return nil, err
		}
	}
	j.builder.Rebuild(j.crashed, state)
	x := j.explorer
	x.restartProgram(j.disks)
	if err := x.runPhases(0, x.rules.RecoveryCount); err != nil {
		return nil, err
	}
	// The oracle sees recovery through the disks, and also through its leaves, spawns and scratch tables.
	isShared := len(x.result.Leaves) == 0 && !slices.ContainsFunc(x.spawned, func(tasks []pendingTask) bool { return len(tasks) > 0 })
	recoveryTables := x.takeUsedTables()
	usesRecoveryTable := func(tables []string) bool {
		return slices.ContainsFunc(tables, func(table string) bool { return slices.Contains(recoveryTables, table) })
	}
	key := j.builder.HashChangedImage(state, j.crashed)
	if known, exists := j.oracleRuns[key]; exists && isShared && !usesRecoveryTable(known.tables) {
		return known.outcome, nil
	}
	if err := x.runPhases(x.rules.RecoveryCount, len(x.phases)); err != nil {
		return nil, err
	}
	run := oracleRun{outcome: j.describeOutcome(x), tables: x.takeUsedTables()}
	if isShared && !usesRecoveryTable(run.tables) {
		j.oracleRuns[key] = run
	}
	return run.outcome, nil
}

// verifyDeterminism runs the program twice on the image of state, each time with a new engine. Which impossible paths an
// engine prunes depends on all that it has solved before, so only engines with equal histories make equal runs.
func (j *ImageJudge) verifyDeterminism(state persistence.Set) error {
	var digests [2]uint64
	for index := range digests {
		j.builder.Rebuild(j.crashed, state)
		engine := branch.NewEngine(guard.NewTable(j.engine.Table.GetGraph()))
		x := newExplorer(engine, j.program, make([]disk.Disk, len(j.disks)), 0)
		x.restartProgram(j.disks)
		if err := x.runProgram(); err != nil {
			return err
		}
		digests[index] = x.programDigest
	}
	if digests[0] != digests[1] {
		return fmt.Errorf("two replays of one image differ: %w", branch.ErrNondeterministic)
	}
	return nil
}

func (j *ImageJudge) describeOutcome(x *explorer) Outcome {
	key := j.keyBuffer[:0]
	for _, leaf := range x.result.Leaves {
		if f := leaf.Failure; f != nil {
			// A finding takes its texts from the replay of its witness, and they are most of an outcome's size.
			*f = task.Failure{Layer: f.Layer, Damage: f.Damage, File: f.File, Site: f.Site, IsSiteTentative: f.IsSiteTentative}
		}
		key = AppendError(binary.AppendVarint(key, int64(leaf.Guard)), Rejection{Failure: leaf.Failure, Limit: leaf.Limit})
	}
	j.keyBuffer = key
	outcome, exists := j.outcomes[string(key)]
	if exists {
		return outcome
	}
	for _, leaf := range x.result.Leaves {
		for _, rejection := range j.listCuts(leaf.Guard) {
			rejection.Failure, rejection.Limit = leaf.Failure, leaf.Limit
			outcome = append(outcome, rejection)
		}
	}
	j.outcomes[string(key)] = outcome
	return outcome
}

// listCuts returns rejections, without a failure or a limit, whose union is the cuts that satisfy f.
func (j *ImageJudge) listCuts(f guard.Guard) []Rejection {
	rejections, exists := j.cuts[f]
	if exists {
		return rejections
	}
	for _, cube := range j.expandCubes(f) {
		var rejection Rejection
		j.engine.Table.VisitLiterals(cube, func(node persistence.Node, isIn bool) {
			if event := j.engine.Table.GetGraph().GetEvent(node); isIn {
				rejection.Executed = append(rejection.Executed, event)
			} else {
				rejection.NotExecuted = append(rejection.NotExecuted, event)
			}
		})
		// The order of literals depends on which images the table has seen before.
		slices.Sort(rejection.Executed)
		slices.Sort(rejection.NotExecuted)
		rejections = append(rejections, rejection)
	}
	j.cuts[f] = rejections
	return rejections
}

// expandCubes returns conjunctions of literals whose disjunction is f.
func (j *ImageJudge) expandCubes(f guard.Guard) []guard.Guard {
	table := j.engine.Table
	if _, _, isLiteral := table.GetLiteral(f); isLiteral {
		return []guard.Guard{f}
	}
	operands, isDisjunction := table.GetOperands(f)
	var cubes []guard.Guard
	if isDisjunction {
		for _, operand := range operands {
			cubes = append(cubes, j.expandCubes(operand.Not())...)
		}
	} else {
		cubes = []guard.Guard{guard.True}
		for _, operand := range operands {
			var products []guard.Guard
			for _, factor := range j.expandCubes(operand) {
				for _, cube := range cubes {
					products = append(products, table.And(cube, factor))
				}
			}
			cubes = compactCubes(products)
		}
	}
	return compactCubes(cubes)
}

func compactCubes(cubes []guard.Guard) []guard.Guard {
	slices.Sort(cubes)
	return slices.DeleteFunc(slices.Compact(cubes), func(cube guard.Guard) bool { return cube == guard.False })
}
