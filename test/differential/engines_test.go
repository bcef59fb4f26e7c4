package differential

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/explicit"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/test/reference"
)

// judgedState is a crash state with the reference's results.
type judgedState struct {
	*reference.State
	// runs has one element per cut.
	runs    []*reference.Run
	verdict reference.Verdict
	// persisted holds the persist nodes of the state in the engines' graph.
	persisted persistence.Set
}

// judgeStates runs the reference, and maps its states to the graph.
func (c *testCase) judgeStates() error {
	for _, state := range c.space.States {
		judged := judgedState{State: state, runs: c.space.JudgeCuts(c.program, state), persisted: c.graph.NewSet()}
		for _, run := range judged.runs {
			judged.verdict = max(judged.verdict, run.GetVerdict())
		}
		pair, err := c.decodePair(state, state.Cuts[0])
		if err != nil {
			return err
		}
		for node := range pair.GetNodes() {
			if c.graph.IsPersist(node) {
				judged.persisted.Add(node)
			}
		}
		c.states = append(c.states, judged)
	}
	if count := statespace.CountStates(c.graph); !count.IsInt64() || count.Int64() != int64(len(c.states)) {
		return fmt.Errorf("statespace counts %s states, the reference %d", count, len(c.states))
	}
	return nil
}

func (c *testCase) decodePair(state *reference.State, cut []int32) (persistence.Set, error) {
	crash := c.space.DescribeCrash(state, cut)
	pair, err := c.graph.DecodeCrash(crash)
	if err != nil {
		return nil, fmt.Errorf("the graph rejects the crash %v: %w", crash, err)
	}
	return pair, nil
}

func (c *testCase) describeMismatch(engine string, actual reference.Verdict, state *judgedState) error {
	run := state.runs[slices.IndexFunc(state.runs, func(run *reference.Run) bool { return run.GetVerdict() == state.verdict })]
	return fmt.Errorf("%s: the state of the crash %v is %s, but %s in the reference: %v %v",
		engine, c.space.DescribeCrash(state.State, run.Cut), actual, state.verdict, run.Failures, run.Limits)
}

// stateClasses is the class engine's result as the tally receives it.
type stateClasses struct {
	space      *statespace.Space
	categories []explain.Category
}

func (c *testCase) importClasses(exploration *explain.Explanation) (stateClasses, error) {
	table := guard.NewTable(c.graph)
	roots, err := table.Import(exploration.Guards)
	if err != nil {
		return stateClasses{}, err
	}
	return stateClasses{statespace.NewSpace(c.graph, table, roots), exploration.Categories}, nil
}

// classifyState returns the index of a state's category, which is len(s.categories) if it passes.
func (s stateClasses) classifyState(state persistence.Set) (int, reference.Verdict, error) {
	term, err := s.space.FindTerm(state)
	if err != nil || term == s.space.GetTermCount(len(s.categories)) {
		return len(s.categories), reference.Passed, err
	}
	category := sort.Search(len(s.categories), func(index int) bool { return s.space.GetTermCount(index+1) > term })
	if s.categories[category].Limit != nil {
		return category, reference.Unexplorable, nil
	}
	return category, reference.Failed, nil
}

// exploreShards explores in one to three shards, as a job of any size does, and joins the results.
func (c *testCase) exploreShards(runBudget int64) (*guard.Table, explore.Result, error) {
	shards := make([]explore.ExportedResult, 1+c.options.Seed%3)
	for shard := range shards {
		table := guard.NewTable(c.graph)
		result, err := explore.FindClasses(table, c.program, explore.Options{RunBudget: runBudget, Shard: shard, ShardCount: len(shards)})
		if err != nil {
			return nil, explore.Result{}, err
		}
		shards[shard] = result.Export(table)
	}
	table := guard.NewTable(c.graph)
	result, err := explore.ImportShards(table, shards...)
	return table, result, err
}

// compareClassEngine checks the leaves on pairs, and the categories, witnesses and counts on states.
// With a small run budget the engine may leave any state unexplorable, but no verdict may be wrong.
func (c *testCase) compareClassEngine(runBudget int64) error {
	isAcceptable := func(actual, expected reference.Verdict) bool {
		return actual == expected || runBudget != 0 && actual == reference.Unexplorable
	}
	table, result, err := c.exploreShards(runBudget)
	if err != nil {
		return err
	}
	if err := c.compareLeaves(table, result.Leaves, isAcceptable); err != nil {
		return fmt.Errorf("class engine with run budget %d: %w", runBudget, err)
	}
	exploration := explain.Explain(table, result)
	if err := c.compareWitnesses(exploration.Categories); err != nil {
		return err
	}
	classes, err := c.importClasses(exploration)
	if err != nil {
		return err
	}
	counts := make([]int64, len(classes.categories)+1)
	for index := range c.states {
		state := &c.states[index]
		category, actual, err := classes.classifyState(state.persisted)
		if err != nil {
			return err
		}
		if !isAcceptable(actual, state.verdict) {
			return c.describeMismatch(fmt.Sprint("class engine with run budget ", runBudget), actual, state)
		}
		counts[category]++
	}
	remaining := int64(len(c.states))
	for category := range classes.categories {
		remaining -= counts[category]
		count := classes.space.Count(statespace.Selection{TermCount: classes.space.GetTermCount(category + 1)}, &statespace.WorkBudget{})
		if !count.IsInt64() || count.Int64() != remaining {
			return fmt.Errorf("statespace counts %s states outside the first %d categories, expected %d", count, category+1, remaining)
		}
	}
	return nil
}

// compareLeaves tests one cut for each distinct run of the reference.
func (c *testCase) compareLeaves(table *guard.Table, leaves []explore.Leaf, isAcceptable func(actual, expected reference.Verdict) bool) error {
	var failures, limits []guard.Guard
	for _, leaf := range leaves {
		if leaf.Failure != nil {
			failures = append(failures, leaf.Guard)
		} else {
			limits = append(limits, leaf.Guard)
		}
	}
	failed, unexplorable := table.Or(failures...), table.Or(limits...)
	for _, state := range c.states {
		for index, run := range state.runs {
			if !slices.Equal(run.Cut, state.Cuts[index]) {
				continue
			}
			pair, err := c.decodePair(state.State, run.Cut)
			if err != nil {
				return err
			}
			actual := reference.Passed
			if table.Evaluate(failed, pair) {
				actual = reference.Failed
			} else if table.Evaluate(unexplorable, pair) {
				actual = reference.Unexplorable
			}
			if !isAcceptable(actual, run.GetVerdict()) {
				return fmt.Errorf("the crash %v is %s, but %s in the reference: %v %v", c.space.DescribeCrash(state.State, run.Cut), actual, run.GetVerdict(), run.Failures, run.Limits)
			}
		}
	}
	return nil
}

// compareWitnesses requires that the reference fails each witness, in the layer of its finding.
func (c *testCase) compareWitnesses(categories []explain.Category) error {
	for _, category := range categories {
		if category.Finding == nil {
			continue
		}
		crash := c.graph.EncodeCrash(category.Witness)
		var failures []task.Failure
		for _, state := range c.states {
			index := slices.IndexFunc(state.Cuts, func(cut []int32) bool { return slices.Equal(cut, crash.Cut) })
			if index < 0 {
				continue
			}
			if pair, err := c.decodePair(state.State, crash.Cut); err == nil && slices.Equal(pair, category.Witness) {
				failures = state.runs[index].Failures
			}
		}
		if !slices.ContainsFunc(failures, func(failure task.Failure) bool { return string(failure.Layer) == category.Finding.Layer }) {
			return fmt.Errorf("the witness %v of %q has these failures in the reference: %v", crash, category.Finding.Message, failures)
		}
	}
	return nil
}

// imageJudge is the target's side of the explicit engine, without the child process.
type imageJudge struct{ *explore.ImageJudge }

func (imageJudge) ListProbes(state persistence.Set) ([]persistence.Set, *task.LimitError) {
	return []persistence.Set{state}, nil
}

func (imageJudge) AppendInput(key []byte, _ persistence.Set) []byte { return key }

func (j imageJudge) JudgeImages(_ context.Context, probes []persistence.Set) ([]explore.Outcome, error) {
	var outcomes []explore.Outcome
	for _, probe := range probes {
		outcome, err := j.JudgeImage(probe)
		if err != nil {
			return nil, err
		}
		outcomes = append(outcomes, outcome)
	}
	return outcomes, nil
}

func (imageJudge) Replay(context.Context, persistence.Set, string) (protocol.ReplayResult, error) {
	return protocol.ReplayResult{}, errors.ErrUnsupported
}

func (imageJudge) Close() float64 { return 0 }

// judgeExplicitly returns the explicit engine's verdict for each state.
func (c *testCase) judgeExplicitly(ctx context.Context, states []persistence.Set) ([]reference.Verdict, error) {
	evaluator := explicit.NewEvaluator(c.graph, imageJudge{explore.NewImageJudge(c.graph, c.program)}, job.Options{})
	defer evaluator.Close()
	results, err := evaluator.JudgeStates(ctx, states)
	verdicts := make([]reference.Verdict, len(results))
	for index, result := range results {
		if result.Failure != nil {
			verdicts[index] = reference.Failed
		} else if result.Limit != nil {
			verdicts[index] = reference.Unexplorable
		}
	}
	return verdicts, err
}

func (c *testCase) compareExplicitEngine(ctx context.Context) error {
	var sets []persistence.Set
	for _, state := range c.states {
		sets = append(sets, state.persisted)
	}
	verdicts, err := c.judgeExplicitly(ctx, sets)
	for index, actual := range verdicts {
		if actual != c.states[index].verdict {
			return c.describeMismatch("explicit engine", actual, &c.states[index])
		}
	}
	return err
}
