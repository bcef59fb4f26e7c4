package job

import (
	"reflect"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
)

func TestJoinRunsLastWithAllOutputsInAnyOrder(t *testing.T) {
	for _, outputs := range [][]digest.Hash{{{1}, {2}}, {{2}, {1}}} {
		pending, waiting := Advance(nil, Result{Children: make([]Unit, 2), Join: &Unit{Payload: []byte("j")}}, 0)
		if len(pending) != 2 || waiting == nil {
			t.Fatalf("after the split: pending %v, waiting %v", pending, waiting)
		}
		if pending, waiting = Advance(waiting, Result{Outputs: outputs[:1]}, 1); len(pending) != 0 {
			t.Fatalf("%v became pending before the last child finished", pending)
		}
		pending, waiting = Advance(waiting, Result{Outputs: outputs[1:]}, 0)
		if expected := []Unit{{Payload: []byte("j"), Blobs: []digest.Hash{{1}, {2}}}}; !reflect.DeepEqual(pending, expected) || waiting != nil {
			t.Errorf("pending %v, waiting %v; expected %v and nothing", pending, waiting, expected)
		}
	}
}

func TestEachGroupJoinsItsOwnOutputs(t *testing.T) {
	var pending []Unit
	var waiting *Unit
	results := []Result{
		{Group: 2, Join: &Unit{Payload: []byte("b")}}, {Group: 2, Outputs: []digest.Hash{{3}}}, {Join: &Unit{Payload: []byte("a")}},
		{Outputs: []digest.Hash{{1}}}, {Group: 2, Outputs: []digest.Hash{{2}}},
	}
	for index, result := range results {
		pending, waiting = Advance(waiting, result, len(results)-1-index)
	}
	expected := []Unit{{Payload: []byte("a"), Blobs: []digest.Hash{{1}}}, {Payload: []byte("b"), Blobs: []digest.Hash{{2}, {3}}, Group: 2}}
	if !reflect.DeepEqual(pending, expected) || waiting != nil {
		t.Errorf("%+v are pending and %+v waits, expected %+v and none", pending, waiting, expected)
	}
}
