package recorder

import (
	"reflect"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

func TestStepOutputRoundTripsWithoutThePayloadsOfItsRequest(t *testing.T) {
	payload := pattern.Generate("payload", 10_000)
	request := slices.Concat([]byte("header"), payload)
	expected := stepOutput{IsWaiting: true, Actions: []serverAction{{
		Kind: syncAction, Task: 1, Timer: 2, Delay: -3, Message: []byte("response"), Requests: []wire.Request{{Server: 4, Message: []byte("peer")}},
		Events: []diskEvent{
			{Op: trace.Write, Path: "/a", Offset: 1 << 40, Data: payload, Site: Site{Function: "f", File: "g.go", Line: 5}},
			{Op: trace.Write, NewPath: "/b", Name: "c", Data: []byte("computed")},
		},
	}}}
	encoder := stepCoder{request: request}
	if encoder.codeOutput(&expected); len(encoder.data) > 100 {
		t.Errorf("the output has %d bytes, expected at most 100", len(encoder.data))
	}
	for length := range len(encoder.data) + 1 {
		var actual stepOutput
		decoder := stepCoder{isDecoding: true, data: encoder.data[:length], request: request}
		decoder.codeOutput(&actual)
		if isComplete := length == len(encoder.data); isComplete != (decoder.err == nil) {
			t.Errorf("%d of %d bytes decode with the error %v", length, len(encoder.data), decoder.err)
		} else if isComplete && (!reflect.DeepEqual(actual, expected) || !slices.Equal(actual.Actions[0].Events[0].Data, payload)) {
			t.Errorf("decoded %v, expected %v", actual, expected)
		}
	}
}
