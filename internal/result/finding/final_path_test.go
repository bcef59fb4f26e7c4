package finding

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

func TestFinalPathIsNeitherSharedNorRandom(t *testing.T) {
	operations := map[string]trace.Op{"create": trace.Create, "rename": trace.Rename, "link": trace.Link, "unlink": trace.Unlink, "mark": trace.Mark}
	// The event with the prefix * is the one to name. initial lists the files before the run.
	for _, test := range []struct{ initial, events, expected string }{
		{"", "*create r1, rename r1 a, create r2, rename r2 a", "a"},
		{"", "*create r1, link r1 a", "a"},
		{"", "*create r1, link r1 a, unlink r1", "a"},
		{"", "*create tmp, rename tmp a, create tmp, unlink tmp", "a"},
		{"", "create tmp, rename tmp a, *create tmp, unlink tmp, create tmp, rename tmp b", "tmp"},
		{"", "*create tmp, rename tmp a, create tmp, rename tmp b, create tmp", "a"},
		{"tmp a b", "*create tmp, rename tmp a, create tmp, rename tmp b, create tmp", "a"},
		{"a", "*create tmp, rename tmp a, create tmp", "a"},
		{"", "*create tmp, rename tmp ready, rename ready a, create tmp, rename tmp ready, rename ready b", "a"},
		{"a", "*create r1, rename r1 r2, rename r2 a", "a"},
		{"", "create r1, *rename r1 r2, rename r2 a", "a"},
		{"", "*create tmp, rename tmp a, rename a trash, unlink trash", "a"},
		{"", "create tmp, *rename tmp a, rename a trash, unlink trash", "a"},
		{"", "*create tmp, rename tmp a, rename a trash", "a"},
		{"", "*create a, create b, mark saved, rename a trash, unlink trash, rename b trash, unlink trash", "a"},
		{"", "*create r1, rename r1 a, unlink a", "a"},
		{"a", "*create a, mark saved, rename a trash, unlink trash", "a"},
		{"a b", "*create a, rename a trash, mark saved, unlink trash, rename b trash, unlink trash", "a"},
		{"a", "rename a r1, *create a, rename a r2, create a, mark saved, unlink r1, unlink r2, unlink a", "a"},
		{"", "create a, *create b, rename a trash, mark saved, unlink trash, rename b trash, unlink trash", "b"},
		{"tmp", "*create tmp, rename tmp a, mark saved, unlink a", "a"},
		{"tmp", "*create tmp, rename tmp a, create tmp, rename tmp b, unlink a, unlink b", "a"},
		{"", "create r1, rename r1 a, mark saved, *create r2, rename r2 a, unlink a", "a"},
		{"", "create r1, rename r1 a, mark saved, unlink a, *create r2, rename r2 a, unlink a", "a"},
		{"", "*create r1, rename r1 a, mark saved, unlink a", "a"},
		{"", "create tmp, *rename tmp a, rename a r1, create tmp, rename tmp a, rename a r2, create tmp, rename tmp a", "a"},
		{"a", "rename a r1, *create a, rename a r2, create a", "a"},
		{"", "*create a, rename a r1, create a, unlink r1, rename a r2, create a, unlink r2", "a"},
		{"a", "create tmp, *rename tmp a, link a r1, create tmp, rename tmp a, unlink r1", "a"},
		{"", "*create a, rename a b, rename b a, rename a c, rename c a, rename a b", "b"},
	} {
		built, named := &trace.Trace{}, side{}
		for name := range strings.FieldsSeq(test.initial) {
			built.Setup = append(built.Setup, trace.Event{Op: trace.Create, Path: name})
		}
		for text := range strings.SplitSeq(test.events, ", ") {
			fields := append(strings.Fields(strings.TrimPrefix(text, "*")), "")
			event := trace.Event{Op: operations[fields[0]], Path: fields[1], NewPath: fields[2]}
			if text[0] == '*' {
				named.event, named.Event, named.Path = &event, int32(len(built.Events)), event.Path
			}
			built.Events = append(built.Events, event)
		}
		if actual := newNameHistory(built).getFinalPath(named); actual != test.expected {
			t.Errorf("with the files %q and %q, the path is %q, expected %q", test.initial, test.events, actual, test.expected)
		}
	}
}
