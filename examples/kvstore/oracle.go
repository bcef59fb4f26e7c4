package main

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
)

// A put is durable once a later commit has returned or, under eagerContract, once it has returned itself.
const batchContract, eagerContract = "batch", "eager"

// listPromises returns the events after which put must survive a crash.
func listPromises(t trace.Indexed, put trace.Call, contract string) (events []int32) {
	if contract == eagerContract {
		return []int32{put.End}
	}
	for _, call := range t.Calls {
		if call.Name == "commit" && t.Order.HappensBefore(put.End, call.Begin) {
			events = append(events, call.End)
		}
	}
	return events
}

// buildProgram returns an oracle with one task per key. The store needs no recovery.
func buildProgram(t trace.Indexed, contract string) (task.Program, error) {
	puts := map[string]trace.Call{}
	for _, call := range t.Calls {
		if call.Name == "put" {
			puts[call.Path] = call
		}
	}
	checkKey := func(context task.Context, key string) error {
		put := puts[key]
		value, err := readValue(context.GetDisk(0), key, len(put.Data))
		if err != nil || bytes.Equal(value, put.Data) || !context.HasExecutedAny(listPromises(t, put, contract)...) {
			return err
		}
		return &task.Failure{Damage: "durable value lost", File: key, Message: fmt.Sprintf("%s is %q, expected %q", key, value, put.Data)}
	}
	phase := task.Phase{Name: "keys", Layer: task.Application, Keys: slices.Sorted(maps.Keys(puts)), Run: checkKey}
	return task.Program{Oracle: []task.Phase{phase}}, nil
}
