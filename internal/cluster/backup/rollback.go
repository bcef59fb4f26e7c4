package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/durable"
)

// RollbackFileName has the description of a proved rollback as text, in a coordinator's directory or a backup. The node that
// has given the proof may never connect again.
const RollbackFileName = "ledger-rollback.txt"

// WriteRollback saves description in directory, unless it is empty.
func WriteRollback(directory, description string) error {
	if description == "" {
		return nil
	}
	return durable.WriteFile(filepath.Join(directory, RollbackFileName), []byte(description))
}

// ReadRollback returns the description in directory with the path of its file, or the empty string if there is no such file.
func ReadRollback(directory string) (string, error) {
	path := filepath.Join(directory, RollbackFileName)
	description, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s; recorded in %s", description, path), nil
}
