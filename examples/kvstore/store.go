package main

import (
	"errors"
	"io/fs"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/wire"
)

// request is a put of Value under the new key Key, or a commit if Key is empty.
type request struct {
	Key   string
	Value []byte
}

// startServer returns a server that stores each value in a file.
func startServer(_ int, local disk.Disk) (wire.Handler, error) {
	return func(message []byte) ([]byte, error) {
		var in request
		if err := wire.Decode(message, &in); err != nil {
			return nil, err
		}
		if in.Key == "" {
			return nil, local.Syncfs()
		}
		return nil, errors.Join(local.Create(in.Key), local.WriteAt(in.Key, in.Value, 0))
	}, nil
}

// readValue returns up to length bytes of a key's value, or none if the key is absent.
func readValue(local disk.Disk, key string, length int) ([]byte, error) {
	value := make([]byte, length)
	length, err := local.ReadAt(key, value, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return value[:length], err
}

// callServer sends a request, and records it as a call that its caller has made.
func callServer(rank record.Rank, name string, in request) error {
	rank.BeginCall(name, record.GetCallerSite(1))
	message, err := wire.Encode(in)
	if err == nil {
		_, err = rank.Exchange([]wire.Request{{Server: 0, Message: message}})
	}
	rank.EndCall(record.Call{Path: in.Key, Data: in.Value}, err == nil)
	return err
}
