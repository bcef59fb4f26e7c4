package scale

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// buildBand returns the graph of servers that sync and exchange messages so often that a long trace has few states.
func buildBand(t *testing.T, random *rand.Rand, serverCount int32) *persistence.Graph {
	recorded := new(trace.Trace)
	for server := range serverCount {
		name := fmt.Sprint("server", server)
		recorded.Servers = append(recorded.Servers, trace.Server{Name: name, Model: "unordered", SectorSize: sectorSize})
		recorded.Processes = append(recorded.Processes, name)
	}
	addEvent := func(event trace.Event) {
		event.Call, event.Site = trace.None, trace.None
		recorded.Events = append(recorded.Events, event)
	}
	for step := range int32(900) {
		server := step % serverCount
		for name := range 1 + random.IntN(5)/4 {
			value := fmt.Append(nil, step)
			addEvent(trace.Event{Op: trace.Setxattr, Process: server, Path: "/", Name: fmt.Sprint("user.", name), Data: value})
		}
		addEvent(trace.Event{Op: trace.Fsync, Process: server, Path: "/"})
		addEvent(trace.Event{Op: trace.Send, Process: server, Message: step})
		if step >= 8 && random.IntN(8) > 0 {
			addEvent(trace.Event{Op: trace.Receive, Process: server, Message: step - serverCount - 1})
		}
	}
	return testutil.RequireValue(persistence.Build(recorded))(t)
}

// visitStates calls visit with class restricted to each state of nodes, which are in topological order.
func visitStates(class *persistence.Class, nodes []persistence.Node, visit func()) {
	defer class.Undo(class.GetMark())
	for index, node := range nodes {
		if mark := class.GetMark(); class.GetValue(node) == persistence.Undecided {
			const bandWidth = 100 // Every node precedes those at a greater distance.
			class.Exclude(node)
			visitStates(class, nodes[index+1:min(len(nodes), index+bandWidth)], visit)
			class.Undo(mark)
			class.Include(node)
		}
	}
	visit()
}

// countInParts returns the equations of batch, after splitting it into encoded parts for every slice of work.
func countInParts(t *testing.T, batch *statespace.Batch, depth int) []statespace.Equation {
	if depth == 0 {
		return batch.Count(new(statespace.WorkBudget))
	}
	budget := statespace.WorkBudget{Limit: 1_000_000}
	equations := batch.Count(&budget)
	if batch.IsFinished() {
		return equations
	}
	added, ends := batch.Split(3, 2_000_000, &budget)
	if equations = append(equations, added...); batch.IsFinished() {
		return equations
	}
	first := 0
	for _, end := range ends {
		part := testutil.RequireValue(statespace.DecodeBatch(batch.Encode(), first, end))(t)
		equations, first = append(equations, countInParts(t, part, depth-1)...), end
	}
	return equations
}

func TestCountsOfALongBandMatchEnumeration(t *testing.T) {
	t.Parallel()
	for seed := range int32(2) {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		graph := buildBand(t, random, 2+seed)
		table, nodes := guard.NewTable(graph), slices.Collect(graph.NewPersistSet().GetNodes())
		var terms []guard.Guard
		for first := 0; first+60 < len(nodes); first += 25 {
			getLiteral := func(offset int) guard.Guard { return table.NewLiteral(nodes[first+offset+random.IntN(6)]) }
			var alternatives []guard.Guard
			for range 1 + random.IntN(12) {
				offset := random.IntN(40)
				alternatives = append(alternatives, table.And(getLiteral(offset), getLiteral(offset).Not()))
			}
			terms = append(terms, table.And(getLiteral(0), getLiteral(50).Not(), table.Or(alternatives...)))
		}
		failed, class, evaluator := table.Or(terms...), graph.NewClass(), table.NewEvaluator()
		var totalCount, passedCount int64
		visitStates(class, nodes, func() {
			evaluator.SetPair(func(node persistence.Node) bool { return class.GetValue(node) == persistence.In })
			if totalCount++; !evaluator.EvaluateFormula(failed) {
				passedCount++
			}
		})
		space := statespace.NewSpace(graph, table, []guard.Guard{failed})
		for termCount, expected := range map[int]int64{0: totalCount, space.GetTermCount(1): passedCount} {
			selection := statespace.Selection{TermCount: termCount}
			equations := countInParts(t, space.NewBatch([]string{"count"}, []statespace.Selection{selection}), 2)
			whole, inParts := space.Count(selection, new(statespace.WorkBudget)), statespace.SolveEquations(equations, "count")[0]
			if whole.Cmp(big.NewInt(expected)) != 0 || inParts.Cmp(whole) != 0 {
				t.Errorf("seed %d, %d terms: %v states in one count and %v in parts, expected %d",
					seed, termCount, whole, inParts, expected)
			}
		}
	}
}

// drawOverwrites returns repeated writes of the same sectors, and a formula that treats all those sectors alike.
func drawOverwrites(t *testing.T, random *rand.Rand, layerCount, sectorCount int) (*guard.Table, guard.Guard) {
	write := trace.Event{Op: trace.Write, Path: "/a", Data: make([]byte, sectorCount*trace.PageSize)}
	setup := []trace.Event{{Op: trace.Create, Path: "/a"}, write}
	recorded := tracetest.NewSingleServer("ext4-ordered", setup, slices.Repeat([]trace.Event{write}, layerCount))
	table := guard.NewTable(testutil.RequireValue(persistence.Build(recorded))(t))
	newCube := func(layer int, isEmpty bool) guard.Guard {
		var literals []guard.Guard
		for node, end := table.GetGraph().GetPersistNodes(int32(layer)); node < end; node++ {
			literals = append(literals, negateIf(table.NewLiteral(node), isEmpty))
		}
		return table.And(literals...)
	}
	var versions []guard.Guard
	for layer := range layerCount {
		// A term that ignores the next layer, or asks for another, keeps the sectors from being counted as one.
		switch kind := random.IntN(4 * layerCount); {
		case kind == 0 || layer == layerCount-1:
			versions = append(versions, newCube(layer, false))
		case kind == 1:
			versions = append(versions, table.And(newCube(layer, false), newCube(layerCount-1, true)))
		case kind > layerCount:
			versions = append(versions, table.And(newCube(layer, false), newCube(layer+1, true)))
		}
	}
	return table, negateIf(table.Or(versions...), random.IntN(2) == 0)
}

func TestCountsOfManyOverwritesMatchEnumeration(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		shape := [][2]int{{12, 3}, {36, 2}, {9, 3}, {2, 8}}[seed%4]
		table, failed := drawOverwrites(t, rand.New(rand.NewPCG(seed, 0)), shape[0], shape[1])
		var expected int64
		for state := range table.GetGraph().EnumerateStates() {
			if !table.Evaluate(failed, state) {
				expected++
			}
		}
		space := statespace.NewSpace(table.GetGraph(), table, []guard.Guard{failed})
		count := space.Count(statespace.Selection{TermCount: space.GetTermCount(1)}, new(statespace.WorkBudget))
		if count.Cmp(big.NewInt(expected)) != 0 {
			t.Fatalf("seed %d: %v states pass, expected %d", seed, count, expected)
		}
	}
}
