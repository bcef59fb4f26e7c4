package lifecycle

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/model/trace"
)

// callPair has the hashes of two consecutive client calls. 0 stands for the start or the end of the trace.
type callPair [2]uint64

// listCallPairs returns each callPair of t. The hash of a call covers its line, its alignment, whether it has created or
// replaced a file, and the set of the lines at which it has made a server use its disk.
func listCallPairs(t *trace.Trace) []callPair {
	hashes := make([]uint64, len(t.Calls)+2)
	for index := range t.Calls {
		call := &t.Calls[index]
		site := getSite(t, call.Site)
		hashes[1+index] = xxh3.HashString(fmt.Sprint(site.File, site.Line, call.Name, call.Created, call.ReplacedID != 0,
			call.Offset%trace.PageSize == 0, len(call.Data)%trace.PageSize == 0))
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
