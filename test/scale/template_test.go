package scale

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/class/explore"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/fsview"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

// fileSectorCount covers three pages.
const fileSectorCount = 24

// drawLongWrites returns a trace of long writes to /a, whose sectors are distinct, equal or zero, with truncates, range syncs
// and messages between them.
func drawLongWrites(random *rand.Rand) *trace.Trace {
	drawOffset := func() int64 { return random.Int64N(fileSectorCount)*sectorSize + []int64{0, 0, 0, 100}[random.IntN(4)] }
	drawWrite := func(offset int64) trace.Event {
		var data []byte
		for index := range 1 + random.IntN(fileSectorCount) {
			content := []byte{0, 'x', byte(1 + random.IntN(100) + index)}[min(2, random.IntN(12))]
			data = append(data, slices.Repeat([]byte{content}, sectorSize)...)
		}
		return trace.Event{Op: trace.Write, Path: "/a", Offset: offset, Data: data}
	}
	var events []trace.Event
	var end int64
	for message := range int32(9) {
		switch random.IntN(10) {
		case 0:
			events = append(events, trace.Event{Op: trace.Truncate, Path: "/a", Offset: drawOffset()})
		case 1:
			events = append(events, trace.Event{Op: trace.Fdatasync, Path: "/a", Offset: drawOffset(), Length: random.Int64N(2)})
		case 2, 4:
			sender := random.Int32N(2)
			events = append(events,
				trace.Event{Op: trace.Send, Process: sender, Message: message},
				trace.Event{Op: trace.Receive, Process: 1 - sender, Message: message})
		case 3:
			events = append(events, trace.Event{Op: trace.Setxattr, Path: "/a", Name: "user.size", Data: fmt.Append(nil, drawOffset())})
		default:
			write := drawWrite([]int64{drawOffset(), end % (fileSectorCount * sectorSize)}[random.IntN(2)])
			events, end = append(events, write), write.Offset+int64(len(write.Data))
		}
	}
	models := persistence.GetModelNames()
	model := models[random.IntN(len(models))]
	recorded := tracetest.NewSingleServer(model, []trace.Event{{Op: trace.Create, Path: "/a"}, drawWrite(0)}, events)
	recorded.Servers[0].SectorSize, recorded.Processes = sectorSize, append(recorded.Processes, "client")
	return recorded
}

func getWholeSector(index int) task.Element {
	return task.Element{Key: "whole", Index: int64(index), Read: func(context task.Context, index int64) (string, error) {
		buffer := make([]byte, sectorSize)
		length, _ := context.GetDisk(0).ReadAt("/a", buffer, index*sectorSize)
		if index%11 == 10 { // These sectors distinguish results that the others merge.
			buffer = buffer[:length]
		}
		return string(buffer), nil
	}}
}

// sectorResults maps each result of a sector, and each path of its check, to its class.
type sectorResults struct{ guards, paths map[string]guard.Guard }

// exploreSectors reads each sector after a recovery that trims the file, and where another sector is not zero.
func exploreSectors(t *testing.T, table *guard.Table, seed int, options explore.Options) (results sectorResults, runCount int64) {
	graph := table.GetGraph()
	results = sectorResults{map[string]guard.Guard{}, map[string]guard.Guard{}}
	trimFile := func(context task.Context, _ string) error {
		var size int64
		attribute, _ := context.GetDisk(0).GetAttribute("/a", "user.size")
		if _, err := fmt.Sscan(attribute, &size); err == nil {
			return context.GetDisk(0).Trim("/a", size)
		}
		if content, _ := readSector(context, "/a", int64(seed%fileSectorCount)); seed%3 == 0 && strings.Trim(content, "\x00") == "" {
			return context.GetDisk(0).Trim("/a", 2*sectorSize)
		}
		return nil
	}
	pathEvents, isReached := map[[2]string]guard.Guard{}, guard.False
	checkSector := func(context task.Context, index int) error {
		value, err := context.EvaluateElement(getWholeSector(index))
		var literals []guard.Guard
		events := graph.Order.GetEvents(int32(seed / 2 % 2))
		for _, event := range events[min(len(events), index/20):] {
			literals = append(literals, negateIf(table.NewLiteral(graph.GetEventNode(event)), !context.HasExecutedAny(event)))
		}
		pathEvents[[2]string{fmt.Sprint(index, " ", value), fmt.Sprint(literals)}] = table.And(literals...)
		if !task.HasLazyDisks(context) {
			runCount++
		}
		return err
	}
	readSectors := func(context task.Context, _ string) error {
		first := getWholeSector(seed * 7 % fileSectorCount)
		isSelected := func(value string) bool { return seed%2 == 0 || strings.Trim(value, "\x00") != "" }
		if value, _ := context.EvaluateElement(first); isSelected(value) {
			context.ForEach(fileSectorCount, checkSector)
		}
		for index := range fileSectorCount {
			explore.VisitElementResults(context, getWholeSector(index), func(value string, _ error, condition guard.Guard) {
				if results.guards[fmt.Sprint(index, " ", value)] = condition; int64(index) == first.Index && isSelected(value) {
					isReached = table.Or(isReached, condition)
				}
			})
		}
		return nil
	}
	testutil.RequireValue(explore.FindClasses(table, task.Program{
		Recovery: []task.Phase{{Name: "trim", Keys: []string{""}, Run: trimFile}},
		Oracle:   []task.Phase{{Name: "read", Keys: []string{""}, Run: readSectors}},
	}, options))(t)
	for path, events := range pathEvents {
		results.paths[path[1]+path[0]] = table.And(isReached, results.guards[path[0]], events)
	}
	return results, runCount
}

func TestTemplatesGiveEachSectorItsOwnGuardsAndPaths(t *testing.T) {
	t.Parallel()
	const seedCount = 400
	var derivedRunCount int64
	for seed := range seedCount {
		table := guard.NewTable(testutil.RequireValue(persistence.Build(drawLongWrites(rand.New(rand.NewPCG(uint64(seed), 0)))))(t))
		derived, runCount := exploreSectors(t, table, seed, explore.Options{})
		expected, _ := exploreSectors(t, table, seed, explore.Options{DisablesTemplates: true})
		derivedRunCount += runCount
		solver := table.NewSolver()
		isPossible := func(f guard.Guard) bool { return solver.Solve(f, solverStepBudget, nil) != guard.Unsatisfiable }
		for _, results := range [][2]sectorResults{{derived, expected}, {expected, derived}} {
			for result, condition := range results[0].guards {
				if other, exists := results[1].guards[result]; isPossible(table.And(condition, negateIf(other, exists))) {
					t.Fatalf("seed %d: the guard of sector %.4q differs with templates", seed, result)
				}
			}
		}
		for path, condition := range expected.paths {
			if _, exists := derived.paths[path]; !exists && isPossible(condition) {
				t.Fatalf("seed %d: templates omit the path %.40q", seed, path)
			}
		}
	}
	if derivedRunCount < 10*seedCount {
		t.Errorf("%d runs followed a template, expected at least 10 for each seed", derivedRunCount)
	}
}

func TestLongReadsHaveTheResultsOfTheirImages(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 1))
		recorded := drawLongWrites(random)
		sync := int32(len(recorded.Events))
		recorded.Events = append(recorded.Events, tracetest.NewSingleServer("", nil, []trace.Event{{Op: trace.Syncfs}, [...]trace.Event{
			{Op: trace.Truncate, Path: "/a", Offset: random.Int64N(4) * trace.PageSize},
			{Op: trace.Write, Path: "/a", Offset: random.Int64N(2 * fileSectorCount * sectorSize), Data: []byte("late")},
		}[seed%2], {Op: trace.Write, Path: "/a", Data: slices.Repeat([]byte("n"), int(seed%3)*fileSectorCount*sectorSize/2)}}).Events...)
		graph, offset := testutil.RequireValue(persistence.Build(recorded))(t), random.Int64N(fileSectorCount*sectorSize)
		readRange := func(context task.Context, _ string) error {
			if !context.HasExecutedAny(sync) || context.HasExecutedAny(sync+2) { // The last write makes the content an earlier version.
				return nil
			}
			buffer := make([]byte, 10*sectorSize)
			length, _ := context.GetDisk(0).ReadAt("/a", buffer, offset)
			return &task.Failure{Damage: string(buffer[:length])}
		}
		program := task.Program{Oracle: []task.Phase{{Name: "read", Keys: []string{""}, Run: readRange}}}
		explored := exploreProgram(t, graph, program, 1, func(failure task.Failure) string { return fsview.HashString(failure.Damage) })
		synced := graph.NewSet()
		synced.Add(graph.GetEventNode(sync + 1))
		graph.CloseDownward(synced)
		explored.compareWithImages(t, append(listPairs(graph, 1, 0), synced))
	}
}

func TestOnlySectorsWithoutATemplateAreLeftToParts(t *testing.T) {
	t.Parallel()
	const count = 60_000
	loopLength := count
	write := trace.Event{Op: trace.Write, Path: "/a", Data: slices.Repeat([]byte("n"), count*sectorSize)}
	recorded := tracetest.NewSingleServer("ext4-ordered", []trace.Event{{Op: trace.Create, Path: "/a"}}, []trace.Event{write})
	recorded.Servers[0].SectorSize = sectorSize
	graph := testutil.RequireValue(persistence.Build(recorded))(t)
	program := task.Program{Oracle: []task.Phase{{Name: "read", Keys: []string{""}, Run: func(context task.Context, _ string) error {
		for first := 0; first < count; first += loopLength {
			context.ForEach(loopLength, func(context task.Context, index int) error {
				_, err := context.EvaluateElement(getWholeSector(first + index - (first+index)%11/10))
				return err
			})
		}
		return nil
	}}}}
	for index, disablesTemplates := range []bool{false, true, false, true} {
		loopLength = []int{count, 100}[index/2]
		options := explore.Options{WorkBudget: explore.DefaultWorkBudget / 4, DisablesTemplates: disablesTemplates}
		result := testutil.RequireValue(explore.FindClasses(guard.NewTable(graph), program, options))(t)
		if (len(result.Parts) > 0) != disablesTemplates {
			t.Errorf("DisablesTemplates %v: %d parts, expected some only without templates", disablesTemplates, len(result.Parts))
		}
	}
}
