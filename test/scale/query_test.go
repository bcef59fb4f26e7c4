package scale

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

const (
	sectorSize = 512
	// sectorCount exceeds twice the blocks of a ForEach, and copiedCount the layers that a family of edits searches.
	sectorCount, copiedCount = 270, 40
)

func readSector(context task.Context, path string, index int64) (string, error) {
	buffer := make([]byte, 1)
	length, err := context.GetDisk(0).ReadAt(path, buffer, index*sectorSize)
	return string(buffer[:length]), err
}

func getSector(path string, index int) task.Element {
	return task.Element{Key: path, Index: int64(index), Read: func(context task.Context, index int64) (string, error) {
		return readSector(context, path, index)
	}}
}

// copySector is a recovery task that copies a new sector, records it in the scratch tables, and continues with the next.
func copySector(context task.Context, key string) error {
	index, _ := strconv.ParseInt(key, 10, 64)
	content, err := readSector(context, "/a", index)
	if content != "n" || index == copiedCount {
		return err
	}
	context.Insert("copied", key)
	context.RaiseMaximum("copied", "", index)
	context.Spawn("copy", fmt.Sprint(index+1))
	return errors.Join(context.GetDisk(0).WriteAt("/copy", []byte(key), index/2*sectorSize), context.GetDisk(0).Create("/d/"+key))
}

// runQuery is an oracle task that fails with the results of the query that key names.
func runQuery(context task.Context, key string) error {
	describeResults := func(results ...any) error { return &task.Failure{Damage: fmt.Sprint(key, results)} }
	isNew := func(context task.Context, index int) (bool, error) {
		content, err := context.EvaluateElement(getSector("/a", index))
		return content == "n", err
	}
	switch key {
	case "all equal":
		getPair := func(index int) (task.Element, string) { return getSector("/a", index), "n" }
		return describeResults(context.AreAllEqual(key, sectorCount, getPair))
	case "holds for all":
		return describeResults(context.HoldsForAll(key, sectorCount, isNew))
	case "for each":
		context.ForEach(sectorCount, func(context task.Context, index int) error {
			if holds, err := isNew(context, index); holds || !context.HasExecutedAny(1) {
				return err
			}
			return describeResults(index % 2)
		})
	case "first old":
		for index := range sectorCount {
			if holds, _ := isNew(context, index); !holds {
				return describeResults(index % 20)
			}
		}
	case "at least":
		context.ForEach(sectorCount/4, func(context task.Context, index int) error {
			getSize := func(context task.Context) (int64, error) { return context.GetDisk(0).GetSize("/b") }
			isAtLeast, err := context.IsAtLeast("size", getSize, int64(index*sectorSize+index%2))
			return describeResults(index, isAtLeast, err)
		})
	case "copy":
		context.ForEach(copiedCount, func(context task.Context, index int) error {
			content, err := context.EvaluateElement(getSector("/copy", index))
			return describeResults(index, content, err, context.Contains("copied", fmt.Sprint(index)))
		})
		return describeResults(context.GetMaximum("copied", ""))
	case "names":
		return context.SpawnForEachName("query", "name", 0, "/d")
	case "list":
		return describeResults(context.GetDisk(0).List("/d"))
	}
	return describeResults()
}

func TestWideQueriesHaveTheResultsOfTheirImages(t *testing.T) {
	repeatSectors := func(content byte, count int) []byte { return bytes.Repeat([]byte{content}, count*sectorSize) }
	recorded := tracetest.NewSingleServer("ext4-ordered", []trace.Event{
		{Op: trace.Create, Path: "/a"}, {Op: trace.Create, Path: "/b"}, {Op: trace.Create, Path: "/copy"}, {Op: trace.Mkdir, Path: "/d"},
		{Op: trace.Write, Path: "/a", Data: repeatSectors('o', sectorCount)},
	}, []trace.Event{
		{Op: trace.Write, Path: "/a", Data: repeatSectors('n', sectorCount)},
		{Op: trace.Write, Path: "/b", Data: repeatSectors('n', sectorCount/4)},
	})
	recorded.Servers[0].SectorSize = sectorSize
	graph := testutil.RequireValue(persistence.Build(recorded))(t)
	keys := []string{"all equal", "holds for all", "for each", "first old", "at least", "copy", "names", "list"}
	program := task.Program{
		Recovery: []task.Phase{{Name: "copy", Keys: []string{"0"}, Run: copySector}},
		Oracle:   []task.Phase{{Name: "query", IsIndependent: true, Keys: keys, Run: runQuery}},
	}
	for _, shardCount := range []int{1, 5} {
		explored := exploreProgram(t, graph, program, shardCount, func(failure task.Failure) string { return failure.Damage })
		explored.compareWithImages(t, listPairs(graph, 1, 50))
	}
}

func TestEachOfManyEventsAnswersACutQuery(t *testing.T) {
	recorded := tracetest.NewSingleServer("ext4-ordered", nil, nil)
	var events []int32
	for event := range int32(70) {
		recorded.Processes, events = append(recorded.Processes, fmt.Sprint("client", event)), append(events, event)
		recorded.Events = append(recorded.Events, trace.Event{Op: trace.Mark, Process: event + 1, Call: trace.None, Site: trace.None})
	}
	graph := testutil.RequireValue(persistence.Build(recorded))(t)
	queryCut := func(context task.Context, key string) error {
		if key == "any" {
			return &task.Failure{Damage: fmt.Sprint(key, context.HasExecutedAny(events...), context.HasExecutedAny(events[1:]...))}
		}
		hasNone, _ := context.HoldsForAll("", 9, func(context task.Context, index int) (bool, error) {
			return !context.HasExecutedAny(events[index]), nil
		})
		return &task.Failure{Damage: fmt.Sprint(key, hasNone)}
	}
	program := task.Program{Oracle: []task.Phase{{Name: "query", Keys: []string{"any", "none"}, Run: queryCut}}}
	pairs := []persistence.Set{graph.NewSet()}
	for _, event := range events {
		pairs = append(pairs, graph.NewSet())
		pairs[event+1].Add(graph.GetEventNode(event))
	}
	exploreProgram(t, graph, program, 1, func(failure task.Failure) string { return failure.Damage }).compareWithImages(t, pairs)
}
