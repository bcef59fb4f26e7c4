// Command kvstore is a complete target in a module of its own: a key-value store on one server.
//
//	go build . && ./kvstore puts.trace
//	crashcut check --target kvstore puts.trace                    # passes
//	crashcut check --target kvstore --contract eager puts.trace   # fails
package main

import (
	"context"
	"errors"
	"log"
	"os"

	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/target"
	"lakemoor.example/crashcut/sdk/trace"
)

var definition = target.Definition{
	DiskFormat:   "kvstore-1",
	Contracts:    []string{batchContract, eagerContract},
	CallTypes:    []trace.CallType{{Name: "put", SyncName: "commit"}, {Name: "commit"}},
	BuildProgram: buildProgram,
}

func main() {
	err := errors.New("usage: kvstore TRACE_FILE")
	if len(os.Args) == 2 && os.Args[1] == target.Subcommand {
		err = definition.Serve()
	} else if len(os.Args) == 2 {
		err = recordWorkload(os.Args[1])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func runWorkload(rank record.Rank) error {
	return errors.Join(
		callServer(rank, "put", request{Key: "/temperature", Value: []byte("281.4")}),
		callServer(rank, "put", request{Key: "/pressure", Value: []byte("1013")}),
		callServer(rank, "commit", request{}),
	)
}

func recordWorkload(tracePath string) error {
	endpoints, err := record.StartInProcess([]trace.Server{{Name: "store", Model: trace.DefaultModel, SectorSize: 512}}, startServer)
	if err != nil {
		return err
	}
	recorded, err := record.Record(context.Background(), endpoints, record.Job{RankCount: 1, Run: runWorkload})
	if err != nil {
		return err
	}
	return definition.WriteTrace(tracePath, recorded)
}
