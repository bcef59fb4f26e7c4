package main

import (
	"errors"
	"io/fs"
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

// startServer returns a correct server. A put writes /log, a commit syncs the file that has the put, and a timer rotates the log.
func startServer(_ int, local disk.Disk, host wire.Host) (wire.Handler, error) {
	rotateLog := func() error {
		if err := local.Rename("/log", "/log.old"); err != nil || variant == "rename-only" {
			return err
		}
		return local.Create("/log")
	}
	// Whenever the rotation runs, one of the two calls syncs the file that has the put.
	syncLog := func() error {
		for _, path := range []string{"/log", "/log.old"} {
			if err := local.Fsync(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return nil
	}
	return func(message []byte) ([]byte, error) {
		var in request
		switch err := wire.Decode(message, &in); {
		case err != nil:
			return nil, err
		case in.Operation == "put":
			host.StartTimer(800*time.Microsecond, rotateLog)
			return nil, local.WriteAt("/log", in.Value, 0)
		case variant == "blocking":
			return nil, syncLog()
		}
		return nil, host.SyncConcurrently(syncLog)
	}, errors.Join(local.Create("/log"), local.Syncfs())
}

func readValue(context task.Context, _ string, length int) ([]byte, error) {
	if value, err := readFile(context.GetDisk(0), "/log.old", length); len(value) > 0 || err != nil {
		return value, err
	}
	return readFile(context.GetDisk(0), "/log", length)
}
