// Command store is examples/kvstore with a wire.Host and record.RecordExecutions: store VARIANT TRACE_FILE [EXECUTION_COUNT].
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/target"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/sdk/wire"
)

var definition = target.Definition{
	DiskFormat:   "store-1",
	CallTypes:    []trace.CallType{{Name: "put", SyncName: "commit"}, {Name: "commit"}},
	BuildProgram: buildProgram,
}

var variant string

type request struct {
	Operation, Key string
	Value          []byte
}

func main() {
	var err error
	if os.Args[1] == target.Subcommand {
		err = definition.Serve()
	} else {
		variant = os.Args[1]
		err = recordWorkload(os.Args[2])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func recordWorkload(tracePath string) error {
	executionCount := 0
	if len(os.Args) > 3 {
		executionCount, _ = strconv.Atoi(os.Args[3])
	}
	var servers []trace.Server
	for index := range serverCount {
		servers = append(servers, trace.Server{Name: fmt.Sprint("store", index), Model: trace.DefaultModel, SectorSize: 512})
	}
	startServers := func() ([]record.Endpoint, error) { return record.StartInProcess(servers, startServer) }
	endpoints, err := startServers()
	if err != nil {
		return err
	}
	job := record.Job{RankCount: rankCount, Run: runWorkload}
	executions, err := record.RecordExecutions(context.Background(), endpoints, startServers, job, executionCount)
	if err != nil {
		return err
	}
	return definition.WriteTrace(tracePath, executions...)
}

func callServer(rank record.Rank, server int, operation, key, value string) error {
	rank.BeginCall(operation, record.GetCallerSite(1))
	message, err := wire.Encode(request{operation, key, []byte(value)})
	if err == nil {
		_, err = rank.Exchange([]wire.Request{{Server: server, Message: message}})
	}
	rank.EndCall(record.Call{Path: key, Data: []byte(value)}, err == nil)
	return err
}

// readFile returns up to length bytes, or none if the file is absent.
func readFile(local disk.Disk, path string, length int) ([]byte, error) {
	value := make([]byte, length)
	length, err := local.ReadAt(path, value, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return value[:length], err
}

// buildProgram requires that a put survives once a later commit has returned.
func buildProgram(t trace.Indexed, _ string) (task.Program, error) {
	puts := map[string]trace.Call{}
	for _, call := range t.Calls {
		if call.Name == "put" {
			puts[call.Path] = call
		}
	}
	checkKey := func(context task.Context, key string) error {
		put := puts[key]
		var commitEvents []int32
		for _, call := range t.Calls {
			if call.Name == "commit" && t.Order.HappensBefore(put.End, call.Begin) {
				commitEvents = append(commitEvents, call.End)
			}
		}
		value, err := readValue(context, key, len(put.Data))
		if err != nil || bytes.Equal(value, put.Data) || !context.HasExecutedAny(commitEvents...) {
			return err
		}
		return &task.Failure{Damage: "durable value lost", File: key, Message: fmt.Sprintf("%s is %q, expected %q", key, value, put.Data)}
	}
	return task.Program{Oracle: []task.Phase{{Name: "keys", Keys: slices.Sorted(maps.Keys(puts)), Run: checkKey}}}, nil
}
