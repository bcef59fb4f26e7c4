package image

import (
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/test/testutil"
)

func TestObservationChangesExactlyWithWhatItReveals(t *testing.T) {
	setup := []trace.Event{
		{Op: trace.Mkdir, Path: "/d"}, {Op: trace.Create, Path: "/f"}, {Op: trace.Write, Path: "/f", Data: []byte("abcd")},
		{Op: trace.Symlink, Path: "/link", Name: "f"},
	}
	accesses := map[string]Access{
		"lookup": {Kind: LookupAccess, Path: "/server0/link"}, "listing": {Kind: ListingAccess, Path: "/server0/d"},
		"size": {Kind: StatusAccess, Path: "/server0/f"}, "links": {Kind: StatusAccess, Path: "/server0/d"},
		"head": {Kind: ContentAccess, Path: "/server0/f", Length: 2}, "tail": {Kind: ContentAccess, Path: "/server0/f", Offset: 2, Length: 9},
		"attributes": {Kind: AttributeAccess, Path: "/server0/f"}, "tree": {Kind: TreeAccess, Path: "/"},
	}
	observe := func(events ...trace.Event) *Observations {
		g := testutil.RequireValue(persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, append(setup, events...), nil)))(t)
		return NewObservations(NewBuilder(g).Build(g.NewSet()), nil)
	}
	original := observe()
	for _, change := range []struct {
		events   []trace.Event
		expected map[string]bool
	}{
		{[]trace.Event{{Op: trace.Create, Path: "/other"}}, nil},
		{[]trace.Event{{Op: trace.Write, Path: "/f", Offset: 1, Data: []byte{0}}}, map[string]bool{"head": true}},
		{[]trace.Event{{Op: trace.Truncate, Path: "/f", Offset: 5}}, map[string]bool{"size": true, "tail": true}},
		{[]trace.Event{{Op: trace.Create, Path: "/d/e"}}, map[string]bool{"listing": true}},
		{[]trace.Event{{Op: trace.Mkdir, Path: "/d/e"}}, map[string]bool{"listing": true, "links": true}},
		{[]trace.Event{{Op: trace.Link, Path: "/f", NewPath: "/g"}}, map[string]bool{"size": true, "head": true, "tail": true, "attributes": true}},
		{[]trace.Event{{Op: trace.Unlink, Path: "/link"}, {Op: trace.Symlink, Path: "/link", Name: "d"}}, map[string]bool{"lookup": true}},
		{[]trace.Event{{Op: trace.Setxattr, Path: "/f", Name: "user.a", Data: []byte("b")}}, map[string]bool{"attributes": true}},
	} {
		changed := observe(change.events...)
		for name, access := range accesses {
			if differs := changed.HashAccess(access) != original.HashAccess(access); differs != (change.expected[name] || name == "tree") {
				t.Errorf("after %+v, the difference of the access %q is %t", change.events, name, differs)
			}
		}
	}
}
