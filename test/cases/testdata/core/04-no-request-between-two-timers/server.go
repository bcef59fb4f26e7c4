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
	if variant == "control" {
		rank.Sleep(6 * time.Second)
	}
	return errors.Join(callServer(rank, 0, "put", "/temperature", "281.4"), callServer(rank, 0, "commit", "", ""))
}

// startServer returns a server that writes a synced log and an unsynced table. One timer syncs the table every 5 s, and
// another empties the log every 7 s. Its bug: a put between the two timers is in neither file after a power loss.
func startServer(_ int, local disk.Disk, host wire.Host) (wire.Handler, error) {
	var startPeriodicTask func(period time.Duration, run func() error)
	startPeriodicTask = func(period time.Duration, run func() error) {
		host.StartTimer(period, func() error {
			defer startPeriodicTask(period, run)
			return run()
		})
	}
	startPeriodicTask(5*time.Second, func() error { return local.Fsync("/table") })
	startPeriodicTask(7*time.Second, func() error { return local.Trim("/log", 0) })
	return func(message []byte) ([]byte, error) {
		var in request
		if err := wire.Decode(message, &in); err != nil {
			return nil, err
		}
		if in.Operation == "commit" {
			return nil, local.Fsync("/log")
		}
		return nil, errors.Join(local.WriteAt("/log", in.Value, 0), local.WriteAt("/table", in.Value, 0))
	}, errors.Join(local.Create("/log"), local.Create("/table"), local.Syncfs())
}

func readValue(context task.Context, _ string, length int) ([]byte, error) {
	if value, err := readFile(context.GetDisk(0), "/log", length); len(value) > 0 && value[0] != 0 || err != nil {
		return value, err
	}
	return readFile(context.GetDisk(0), "/table", length)
}
