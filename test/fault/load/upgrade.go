package load

import (
	"context"
	"os"
	"path/filepath"
)

// UpgradePrograms makes all later commands use the crashcut and the stripefs in programDirectory.
func (l *Load) UpgradePrograms(programDirectory string) error {
	target, err := os.ReadFile(filepath.Join(programDirectory, "stripefs"))
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clientPath, l.target = filepath.Join(programDirectory, "crashcut"), target
	return l.addBuild()
}

func (l *Load) runClient(ctx context.Context, arguments ...string) commandOutput {
	l.mutex.Lock()
	path := l.clientPath
	l.mutex.Unlock()
	return runProgram(ctx, path, arguments...)
}
