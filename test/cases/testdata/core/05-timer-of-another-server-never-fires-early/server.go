package main

import (
	"errors"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/wire"
)

const serverCount, rankCount = 2, 1

const metadataServer, storageServer = 0, 1

func runWorkload(rank record.Rank) error {
	err := callServer(rank, storageServer, "put", "/temperature", "281.4")
	if variant == "control" {
		rank.Sleep(31 * time.Second)
	}
	return errors.Join(err, callServer(rank, metadataServer, "commit", "/temperature", ""))
}

// startServer returns a server of a store in which a put writes an object, and a commit gives it a name. Every 30 s the metadata
// server has the storage server delete the objects without a name. Its bug: that includes an object whose commit is on its way.
func startServer(server int, local disk.Disk, host wire.Host) (wire.Handler, error) {
	var committedKey string
	var collectGarbage func() error
	collectGarbage = func() error {
		defer host.StartTimer(30*time.Second, collectGarbage)
		message, err := wire.Encode(request{Operation: "delete-others", Key: committedKey})
		if err == nil {
			_, err = host.Exchange([]wire.Request{{Server: storageServer, Message: message}})
		}
		return err
	}
	if server == metadataServer {
		host.StartTimer(30*time.Second, collectGarbage)
	}
	return func(message []byte) ([]byte, error) {
		var in request
		switch err := wire.Decode(message, &in); {
		case err != nil:
			return nil, err
		case in.Operation == "put":
			return nil, errors.Join(local.Create(in.Key), local.WriteAt(in.Key, in.Value, 0), local.Syncfs())
		case in.Operation == "commit":
			committedKey = in.Key
			return nil, errors.Join(local.Create(in.Key), local.Syncfs())
		}
		names, err := local.List("/")
		for _, name := range names {
			if "/"+name != in.Key {
				err = errors.Join(err, local.Unlink("/"+name))
			}
		}
		return nil, err
	}, nil
}

func readValue(context task.Context, key string, length int) ([]byte, error) {
	return readFile(context.GetDisk(storageServer), key, length)
}
