package trace

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/trace"
)

// An execution refines another if both have the same client calls in the same happens-before order, each server makes the same
// disk calls for them, and each order that involves a disk call of the other also holds in it. Its crashes are then a subset
// of the other's, and an oracle permits the same outcomes for them. The messages may differ, and so may the initial content of the
// files that a server writes when it starts, such as a boot record.

// Skeleton is what RefinesAny needs to know of an execution. Its vertices are the events other than messages.
type Skeleton struct {
	// Digest covers the calls, the vertices of each process, and the order among those of the ranks.
	Digest xxh3.Uint128
	// Edges generate the order between the processes. They are pairs of indexes in the concatenation of the processes' vertices.
	Edges []int32
}

// listVertices returns the indexes in t.Events of the vertices of each process.
func listVertices(t *Trace) [][]int32 {
	vertices := make([][]int32, len(t.Processes))
	for index := range t.Events {
		if event := &t.Events[index]; event.Op != trace.Send && event.Op != trace.Receive {
			vertices[event.Process] = append(vertices[event.Process], int32(index))
		}
	}
	return vertices
}

// hashVertices returns Skeleton.Digest. It is false if the messages have an effect that the digest cannot express.
func hashVertices(t trace.Indexed, vertices [][]int32) (_ xxh3.Uint128, isComparable bool) {
	if t.Order.GetIndexedCount() < len(t.Processes) {
		return xxh3.Uint128{}, false
	}
	// counts[1+event] is the number of vertices of its process up to event.
	counts, processCounts := make([]int64, 1+len(t.Events)), make([]int64, len(t.Processes))
	for index := range t.Events {
		event := &t.Events[index]
		if event.ConcurrentCount > 0 { // It includes messages.
			return xxh3.Uint128{}, false
		}
		if event.Op != trace.Send && event.Op != trace.Receive {
			processCounts[event.Process]++
		}
		counts[1+index] = processCounts[event.Process]
	}
	calls, callNumbers := sortCalls(t.Calls)
	encoded := appendCalls(appendSetup(nil, t.Trace), calls)
	for process, indexes := range vertices {
		encoded = binary.AppendVarint(encoded, int64(len(indexes)))
		for _, index := range indexes {
			event := t.Events[index]
			event.Call = callNumbers[1+event.Call]
			encoded = appendEvent(encoded, &event)
			for other, last := range t.Order.GetIndexedClock(index) {
				if min(process, other) >= len(t.Servers) && other != process {
					encoded = binary.AppendVarint(encoded, counts[1+last])
				}
			}
		}
	}
	return xxh3.Hash128(encoded), true
}

// sortCalls returns the calls by rank, since latencies decide the recorded order of concurrent ones. numbers[1+index] is the
// new index of a call, and trace.None for that index.
func sortCalls(calls []trace.Call) (sorted []trace.Call, numbers []int32) {
	indexes := make([]int, len(calls))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return int(calls[a].Rank - calls[b].Rank) })
	numbers = slices.Repeat([]int32{trace.None}, 1+len(calls))
	for number, index := range indexes {
		numbers[1+index] = int32(number)
		call := calls[index]
		call.Parent = numbers[1+call.Parent] // A parent precedes its children.
		sorted = append(sorted, call)
	}
	return sorted, numbers
}

// appendSetup appends each server's disk calls in the setup, apart from those on the files that it writes when it starts.
func appendSetup(encoded []byte, t *Trace) []byte {
	isStartPath, histories := map[string]bool{}, make([][]byte, len(t.Processes))
	for index := range t.Setup {
		if event := &t.Setup[index]; event.Call == trace.None {
			isStartPath[event.Path] = true
		} else if !isStartPath[event.Path] {
			histories[event.Process] = appendEvent(histories[event.Process], event)
		}
	}
	for _, history := range histories {
		encoded = append(binary.AppendVarint(encoded, int64(len(history))), history...)
	}
	return encoded
}

// NewSkeleton returns nil if no execution can be shown to refine t.
func NewSkeleton(t trace.Indexed) *Skeleton {
	vertices := listVertices(t.Trace)
	digest, isComparable := hashVertices(t, vertices)
	if !isComparable {
		return nil
	}
	numbers := make([]int32, len(t.Events))
	for number, index := range slices.Concat(vertices...) {
		numbers[index] = int32(number)
	}
	skeleton := &Skeleton{Digest: digest}
	// A frontier maps a process to its last vertex that precedes an event through messages alone. It is never modified.
	type frontier = map[int32]int32
	byProcess, bySend := make([]frontier, len(t.Processes)), map[int32]frontier{}
	for index := range int32(len(t.Events)) {
		process := t.Events[index].Process
		switch t.Events[index].Op { //nolint:exhaustive // All other operations are vertices.
		case trace.Send:
			bySend[index] = byProcess[process]
		case trace.Receive:
			merged := frontier{}
			maps.Copy(merged, byProcess[process])
			for other, number := range bySend[t.Order.GetSend(index)] {
				merged[other] = max(merged[other], number)
			}
			byProcess[process] = merged
			delete(bySend, t.Order.GetSend(index))
		default:
			for _, other := range slices.Sorted(maps.Keys(byProcess[process])) {
				if other != process {
					skeleton.Edges = append(skeleton.Edges, byProcess[process][other], numbers[index])
				}
			}
			byProcess[process] = frontier{process: numbers[index]}
		}
	}
	return skeleton
}

// RefinesAny reports whether t refines the execution of one of skeletons.
func RefinesAny(t trace.Indexed, skeletons []Skeleton) bool {
	vertices := listVertices(t.Trace)
	digest, isComparable := hashVertices(t, vertices)
	events := slices.Concat(vertices...)
	return isComparable && slices.ContainsFunc(skeletons, func(skeleton Skeleton) bool {
		if skeleton.Digest != digest {
			return false
		}
		for edge := range slices.Chunk(skeleton.Edges, 2) {
			if !t.Order.HappensBefore(events[edge[0]], events[edge[1]]) {
				return false
			}
		}
		return true
	})
}
