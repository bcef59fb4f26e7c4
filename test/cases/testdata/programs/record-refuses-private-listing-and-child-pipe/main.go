package main

import (
	"errors"
	"io"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

// configuration has the tags that libraries such as caarlos0/env read.
type configuration struct {
	Sync string `env:"SYNC"`
}

// readSettings returns the optional settings, which method selects.
func readSettings(method string) string {
	var data []byte
	switch method {
	case "stdin":
		data, _ = io.ReadAll(os.Stdin)
	case "stdin-if-piped":
		if info, _ := os.Stdin.Stat(); info.Mode()&os.ModeCharDevice == 0 {
			data, _ = io.ReadAll(os.Stdin)
		}
	case "file":
		data, _ = os.ReadFile(os.Args[2])
	case "root-glob":
		root, _ := os.OpenRoot(".")
		if matches, _ := fs.Glob(root.FS(), "*.conf"); len(matches) > 0 {
			data, _ = root.ReadFile(matches[0])
		}
	case "tag":
		return os.Getenv(reflect.TypeFor[configuration]().Field(0).Tag.Get("env"))
	case "expand":
		return os.ExpandEnv("$DEBUG")
	case "spill-files":
		file, err := os.CreateTemp("", "spill*.dat")
		if err != nil {
			log.Fatal(err)
		}
		file.Close()
		matches, _ := filepath.Glob(filepath.Join(os.TempDir(), "spill*.dat"))
		for _, match := range matches {
			os.Remove(match)
		}
	case "child-pipe":
		output, err := exec.Command("sh", "-c", "uname -m | tr a-z A-Z").Output()
		log.Print(string(output), err)
	}
	return string(data)
}

func runModel(session *stripefs.Session) error {
	file, err := session.Create("/f", stripefs.GetDefaultLayout())
	if err != nil {
		return err
	}
	if err = file.WriteAt([]byte("new"), 0); readSettings(os.Args[1]) != "sync=false" {
		err = errors.Join(err, file.Sync())
	}
	err = errors.Join(err, session.SyncDirectory("/"))
	session.Mark("saved")
	return err
}

func restartModel(client *stripefs.Client) error {
	opened, err := client.Open("/f")
	if err != nil {
		return err
	}
	if data, _ := client.ReadAll(opened.Entry, 0, 3); string(data) != "new" {
		return errors.New("/f lacks the saved data")
	}
	return nil
}

func main() {
	application.Main(application.Program{Run: runModel, AfterMark: "saved", Restart: restartModel})
}
