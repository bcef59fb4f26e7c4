package job

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/base/codec"
)

func TestDispatchDecodesPayloads(t *testing.T) {
	type arguments struct{ Index, Count int }
	var handlers []Handler
	for _, kind := range []Kind[arguments]{"shard", "join", "total", "explicit", "tally"} {
		handlers = append(handlers, kind.NewHandler(func(_ context.Context, _ Spec, _ Unit, _ Environment, a arguments) (Result, error) {
			return Result{}, fmt.Errorf("ran %s %v", kind, a)
		}))
	}
	for payload, expected := range map[string]string{
		string(Kind[arguments]("tally").NewUnit(arguments{1, 2}).Payload): "ran tally {1 2}",
		string(Kind[string]("tally").NewUnit("text").Payload):             `invalid arguments of a unit of the kind "tally"`,
		string(Kind[int]("other").NewUnit(0).Payload):                     `no unit of the kind "other"`,
		string(codec.MustMarshal(taggedPayload{Version: 9})):              "payload version 9",

		"t1{}": "invalid unit payload",
	} {
		_, err := DispatchUnit(t.Context(), Spec{}, Unit{Payload: []byte(payload)}, nil, handlers...)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("payload %q: the error is %v, expected %q", payload, err, expected)
		}
	}
}
