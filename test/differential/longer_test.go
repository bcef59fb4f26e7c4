package differential

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explain"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/test/reference"
)

// These tests use workloads that have too many states for the reference.
const (
	longerCallCount = 40
	sampleCount     = 40
)

func (c *testCase) exploreClasses() (*explain.Explanation, error) {
	table, result, err := c.exploreShards(0)
	if err != nil {
		return nil, err
	}
	return explain.Explain(table, result), nil
}

func TestLongerWorkloadsHaveNoFalseAlarm(t *testing.T) {
	runSeeds(t, func(random *rand.Rand, covered *coverage) (*testCase, error) {
		c := drawCase(random, persistence.GetModelNames(), longerCallCount)
		c.script, _, _ = strings.Cut(c.script, "\ndef check")
		if !c.isExpectedToPass() {
			return c, errUnusable
		}
		if err := c.recordCase(t.Context(), random); err != nil {
			return c, err
		}
		c.addCoverage(covered)
		exploration, err := c.exploreClasses()
		if err != nil {
			return c, err
		}
		for _, category := range exploration.Categories {
			if category.Finding == nil {
				return c, category.Limit
			}
			err = errors.Join(err, fmt.Errorf("%s, in the crash %v", category.Finding.Message, c.graph.EncodeCrash(category.Witness)))
		}
		return c, err
	})
}

// sampleState returns the persist nodes of a crash near a random event, with few or many losses.
func sampleState(random *rand.Rand, graph *persistence.Graph) persistence.Set {
	class, state := graph.NewClass(), graph.NewSet()
	eventCount := int32(len(graph.Trace.Events))
	last := random.Int32N(eventCount)
	for event := range last + 1 {
		if event == last || random.IntN(4) == 0 {
			class.Include(graph.GetEventNode(event))
		}
	}
	lossPercent := pickOne(random, 0, 3, 10, 40)
	for node := range persistence.Node(graph.GetNodeCount()) {
		if !graph.IsPersist(node) || class.GetValue(graph.GetEventNode(graph.GetEvent(node))) != persistence.In {
			continue
		}
		isLost := random.IntN(100) < lossPercent && class.Exclude(node)
		if !isLost && class.Include(node) {
			state.Add(node)
		}
	}
	return state
}

func TestEnginesAgreeOnSamplesOfLongerWorkloads(t *testing.T) {
	runSeeds(t, func(random *rand.Rand, covered *coverage) (*testCase, error) {
		c := drawCase(random, persistence.GetModelNames(), longerCallCount)
		c.drawContractAndFault(random)
		return c, c.compareOnSamples(t.Context(), random, covered)
	})
}

// compareOnSamples records the case, and compares the two engines on random states.
func (c *testCase) compareOnSamples(ctx context.Context, random *rand.Rand, covered *coverage) error {
	if err := c.recordCase(ctx, random); err != nil {
		return err
	}
	c.addCoverage(covered)
	exploration, err := c.exploreClasses()
	if err != nil {
		return err
	}
	classes, err := c.importClasses(exploration)
	if err != nil {
		return err
	}
	states := make([]persistence.Set, sampleCount)
	for index := range states {
		states[index] = sampleState(random, c.graph)
	}
	verdicts, err := c.judgeExplicitly(ctx, states)
	if err != nil {
		return err
	}
	for index, expected := range verdicts {
		category, actual, err := classes.classifyState(states[index])
		if err != nil {
			return err
		}
		covered.addCount("states "+actual.String(), 1)
		isOverBudget := actual == reference.Unexplorable && strings.Contains(classes.categories[category].Limit.Reason, "budget")
		if actual != expected && !isOverBudget {
			c.graph.CloseDownward(states[index])
			return fmt.Errorf("the state of the crash %v is %s in its class, but %s as a whole image", c.graph.EncodeCrash(states[index]), actual, expected)
		}
		if actual != expected {
			covered.addCount("states over a budget of the class engine", 1)
		}
	}
	return nil
}
