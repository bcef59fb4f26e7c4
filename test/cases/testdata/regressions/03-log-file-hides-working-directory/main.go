// Command fields writes files, and syncs only the first.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

var fieldCount = flag.Int("fields", 1, "the number of files")

func runModel(session *stripefs.Session) error {
	for index := range *fieldCount {
		file, err := session.Create(fmt.Sprint("/field.", index), stripefs.GetDefaultLayout())
		if err != nil {
			return err
		}
		if err = file.WriteAt([]byte("hello"), 0); index == 0 { // The bug: only the first file is synced.
			err = errors.Join(err, file.Sync())
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	err := session.SyncDirectory("/")
	session.Mark("saved")
	log.Print("saved")
	return err
}

func restartModel(client *stripefs.Client) error {
	for index := range *fieldCount {
		entry, err := client.LookupPath(fmt.Sprint("/field.", index))
		if err != nil {
			return err
		}
		if data, err := client.ReadAll(entry, 0, -1); string(data) != "hello" {
			return errors.Join(fmt.Errorf("field %d is damaged", index), err)
		}
	}
	return nil
}

func main() {
	writesLog := flag.Bool("write-log", false, "log to model.log in the working directory")
	flag.Parse()
	if *writesLog {
		file, err := os.Create("model.log")
		if err != nil {
			log.Fatal(err)
		}
		log.SetOutput(file)
	}
	settings, _ := os.ReadFile("settings") // The file is optional.
	fmt.Sscan(string(settings), fieldCount)
	application.Main(application.Program{Run: runModel, Restart: restartModel, AfterMark: "saved"})
}
