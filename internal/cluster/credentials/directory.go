package credentials

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/durable"
)

// DirectoryName is the name of the credential directory beside the data directories of a cluster.
const DirectoryName = "credentials"

// The files of a credential directory.
const (
	AuthorityFileName   = "authority.json"
	CoordinatorFileName = "coordinator.json"
	WorkerFileName      = "worker.json"
	ClientFileName      = "client.json"
)

// InitializeDirectory is WriteDirectory for a cluster that has never run, and adds its FoundingToken.
func (a *Authority) InitializeDirectory(directory string) error {
	if err := GetFoundingToken(directory).Write(a.GetClusterID()); err != nil {
		return err
	}
	return a.WriteDirectory(directory)
}

// WriteDirectory writes those of the files of a credential directory that do not exist yet.
func (a *Authority) WriteDirectory(directory string) error {
	return a.WriteDirectoryWithNames(directory, func(role Role) string { return string(role) })
}

// WriteDirectoryWithNames is WriteDirectory whose credentials have the results of getName as names.
func (a *Authority) WriteDirectoryWithNames(directory string, getName func(Role) string) error {
	if err := durable.MakeDirectory(directory); err != nil {
		return err
	}
	if err := writeIfMissing(filepath.Join(directory, AuthorityFileName), a.WriteFile); err != nil {
		return err
	}
	for fileName, role := range map[string]Role{CoordinatorFileName: Coordinator, WorkerFileName: Worker, ClientFileName: Operator} {
		credential, err := a.Issue(role, getName(role))
		if err == nil {
			err = writeIfMissing(filepath.Join(directory, fileName), credential.WriteFile)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func writeIfMissing(path string, write func(path string) error) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return write(path)
}
