package main

import (
	"errors"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/wire"
)

const serverCount, rankCount = 1, 1

func runWorkload(rank record.Rank) error {
	return errors.Join(callServer(rank, 0, "put", "/temperature", "281.4"), callServer(rank, 0, "commit", "", ""))
}

// startServer returns a server that compacts each value a minute after its put. Its bug: it does so in place.
func startServer(_ int, local disk.Disk, host wire.Host) (wire.Handler, error) {
	return func(message []byte) ([]byte, error) {
		var in request
		if err := wire.Decode(message, &in); err != nil {
			return nil, err
		}
		if in.Operation == "commit" {
			return nil, local.Syncfs()
		}
		compactValue := func() error { return errors.Join(local.Truncate(in.Key, 0), local.WriteAt(in.Key, in.Value, 0)) }
		if variant == "control" {
			host.StartTimer(time.Minute, compactValue)
		} else {
			time.AfterFunc(time.Minute, func() { _ = compactValue() })
		}
		return nil, errors.Join(local.Create(in.Key), local.WriteAt(in.Key, in.Value, 0))
	}, nil
}

func readValue(context task.Context, key string, length int) ([]byte, error) {
	return readFile(context.GetDisk(0), key, length)
}
