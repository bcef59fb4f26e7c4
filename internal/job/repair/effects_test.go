package repair

import (
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

func TestOnlySyncsAndBarriersKeepTheEffects(t *testing.T) {
	write := trace.Call{Name: "write", Path: "/a", Parent: trace.None, Data: []byte("x")}
	for name, expected := range map[string]bool{"open": true, "fsync": true, "barrier": true, "create": false, "mark": false} {
		changed := &trace.Trace{Calls: []trace.Call{write, {Name: name, Path: "/a", Parent: trace.None}}}
		if actual := HaveSameEffects(&trace.Trace{Calls: []trace.Call{write}}, changed); actual != expected {
			t.Errorf("HaveSameEffects with a further %s = %t, expected %t", name, actual, expected)
		}
	}
}
