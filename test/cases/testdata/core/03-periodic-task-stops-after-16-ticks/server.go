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

// startServer returns a server whose timer ticks every second, and moves a value to a cold file once it is maximumAge ticks old.
// Its bug: it removes the original without a sync of the copy. The first tick also writes a heartbeat file.
func startServer(_ int, local disk.Disk, host wire.Host) (wire.Handler, error) {
	maximumAge := map[string]int{"age-10": 10, "age-30": 30}[variant]
	tickCount, putsByExpiry := 0, map[int][]request{}
	var runTick func() error
	runTick = func() (err error) {
		host.StartTimer(time.Second, runTick)
		if tickCount++; tickCount == 1 {
			err = local.Create("/heartbeat")
		}
		for _, put := range putsByExpiry[tickCount] {
			err = errors.Join(err, local.Create(put.Key+".cold"), local.WriteAt(put.Key+".cold", put.Value, 0), local.Unlink(put.Key))
		}
		return err
	}
	host.StartTimer(time.Second, runTick)
	return func(message []byte) ([]byte, error) {
		var in request
		if err := wire.Decode(message, &in); err != nil {
			return nil, err
		}
		if in.Operation == "commit" {
			return nil, local.Syncfs()
		}
		putsByExpiry[tickCount+maximumAge] = append(putsByExpiry[tickCount+maximumAge], in)
		return nil, errors.Join(local.Create(in.Key), local.WriteAt(in.Key, in.Value, 0))
	}, nil
}

func readValue(context task.Context, key string, length int) ([]byte, error) {
	if value, err := readFile(context.GetDisk(0), key, length); len(value) > 0 || err != nil {
		return value, err
	}
	return readFile(context.GetDisk(0), key+".cold", length)
}
