// Command gorestart is a program whose own restart function is the check:
//
//	go build -o bin/gorestart ./examples/gorestart
//	crashcut record --output slots.trace -- bin/gorestart -sync=false
//	crashcut check slots.trace
//
// It saves its state to two slots in turn, each with a checksum.
package main

import (
	"errors"
	"flag"
	"fmt"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/verified"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

const sumSize, stateSize, stepCount = 4, 256 << 10, 3

var (
	slotPaths  = []string{"/slot.0", "/slot.1"}
	syncsSteps = flag.Bool("sync", true, "sync the steps after the first")
)

func main() {
	flag.Parse()
	application.Main(application.Program{Run: runModel, AfterMark: "saved", Restart: func(client *stripefs.Client) error {
		_, err := loadState(client)
		return err
	}})
}

func runModel(session *stripefs.Session) error {
	for step := range stepCount {
		state := make([]byte, stateSize)
		for index := range state {
			state[index] = byte(index*7 + index>>12 + step)
		}
		file, err := session.Create(slotPaths[step%len(slotPaths)], stripefs.GetDefaultLayout())
		if err != nil {
			return err
		}
		if err = file.WriteAt(append([]byte(verified.ComputeSum(checksum.CRC32, state)), state...), 0); *syncsSteps || step == 0 {
			err = errors.Join(err, file.Sync())
		}
		if err := errors.Join(err, file.Close(), session.SyncDirectory("/")); err != nil {
			return err
		}
		session.Mark("saved")
	}
	return nil
}

// loadState returns the state in the first slot whose checksum is valid.
func loadState(client *stripefs.Client) ([]byte, error) {
	for _, path := range slotPaths {
		opened, err := client.Open(path)
		if err != nil {
			continue
		}
		sum, err := client.ReadAll(opened.Entry, 0, sumSize)
		if err != nil || len(sum) < sumSize {
			continue
		}
		stored := stripefs.ChecksummedRange{Path: path, Offset: sumSize, Length: stateSize, Sum: checksum.Sum(sum)}
		if state, isValid, err := client.ReadVerified(checksum.CRC32, stored); isValid || err != nil {
			return state, err
		}
	}
	return nil, fmt.Errorf("none of %q has a valid checksum", slotPaths)
}
