package record

import (
	"path"

	"lakemoor.example/crashcut/sdk/trace"
)

// pathRead is a read by path, which is no call of the trace.
type pathRead struct {
	name, path string
	site       Site
}

// TraceRead tells the recorder that the requests of rank read readPath until endRead is called, so that it can race them with
// the changes of other ranks. name is "exists", "size", "list_dir" or "read_file". The trace does not list the read.
func TraceRead(rank Rank, name, readPath string, site Site) (endRead func()) {
	traced, isTraced := rank.(*tracedRank)
	if !isTraced {
		return func() {}
	}
	traced.read = pathRead{name, path.Clean(readPath), site}
	traced.operationID++
	return func() {
		traced.operationID++
		traced.finishedReads[traced.read] = traced.segmentIndex + 1
		if counts := traced.recorder.profile.readCounts; counts != nil {
			counts[segmentID{rank: traced.index, index: traced.segmentIndex, read: traced.read}]++
		}
		traced.read = pathRead{}
	}
}

// getSite returns the source line of a segment, or zero for requests outside any call and TraceRead.
func (p *profile) getSite(s *segment) Site {
	if s.call == trace.None {
		return s.read.site
	}
	return p.sites[p.calls[s.call].Site]
}
