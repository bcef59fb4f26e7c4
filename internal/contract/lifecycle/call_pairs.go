package lifecycle

import (
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/base/numbered"
	"lakemoor.example/crashcut/internal/model/trace"
)

// callPair has the hashes of two consecutive client calls. 0 stands for the start or the end of the trace.
type callPair [2]uint64

// listCallPairs returns each callPair of t. The hash of a call covers its line, its paths without their numbers, the alignment and
// the magnitude of its range, whether it has created or replaced a file, and the set of the lines at which it has made a server use its disk.
func listCallPairs(t *trace.Trace) []callPair {
	hashes := make([]uint64, len(t.Calls)+2)
	for index := range t.Calls {
		call := &t.Calls[index]
		site := getSite(t, call.Site)
		hashes[1+index] = xxh3.HashString(fmt.Sprintln(site.File, site.Line, call.Name, call.Created, call.ReplacedID != 0,
			numbered.GetShape(call.Path), numbered.GetShape(call.NewPath), classifyLength(call.Offset), classifyLength(int64(len(call.Data)))))
	}
	isAdded := map[[2]int32]bool{}
	for index := range t.Events {
		event := &t.Events[index]
		if event.Op.IsDiskCall() && event.Call != trace.None && addKeys(isAdded, [2]int32{event.Call, event.Site}) {
			site := getSite(t, event.Site)
			hashes[1+event.Call] += xxh3.HashStringSeed(site.File, uint64(site.Line))
		}
	}
	pairs := make([]callPair, len(hashes)-1)
	for index := range pairs {
		pairs[index] = callPair{hashes[index], hashes[index+1]}
	}
	return pairs
}

// lengthClass is equal for the offsets or sizes that have one highest bit, and either all end a page or none does.
type lengthClass struct {
	bitCount  int
	isAligned bool
}

func classifyLength(length int64) lengthClass {
	return lengthClass{bits.Len64(uint64(length)), length%trace.PageSize == 0}
}
