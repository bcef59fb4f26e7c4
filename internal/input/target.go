package input

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/job/sandbox"
)

const (
	// defaultTargetName is the program that is used without --target.
	defaultTargetName = "stripefs"
	// shortHashLength is the number of digits of a hash in a message.
	shortHashLength = 16
)

// Target is one build of a storage system.
type Target struct {
	// Path is absolute.
	Path string
	Hash digest.Hash
	// Info, unless nil, is the status of the file before it was hashed.
	Info fs.FileInfo
	// IsConfined marks a build that the user has not named or installed. It runs only in a sandbox.
	IsConfined bool
	// Launcher confines such a build, and Origin says where it is from.
	Launcher sandbox.Launcher
	Origin   string
}

func (t Target) String() string {
	return fmt.Sprintf("%s (%s)", cmp.Or(t.Origin, t.Path), t.Hash)
}

// NewCommand implements protocol.Launcher.
func (t Target) NewCommand(ctx context.Context, path string, arguments ...string) *exec.Cmd {
	if t.IsConfined {
		return t.Launcher.NewCommand(ctx, path, arguments...)
	}
	return exec.CommandContext(ctx, path, arguments...)
}

// FindTarget returns the target at path. If path is empty, it looks beside this program and then on PATH.
func FindTarget(path string) (Target, error) {
	var err error
	if path == "" {
		if path, err = findDefaultTarget(); err != nil {
			return Target{}, err
		}
	}
	target := Target{}
	if target.Path, err = filepath.Abs(path); err != nil {
		return Target{}, err
	}
	target.Info, err = os.Stat(path)
	if err == nil && (!target.Info.Mode().IsRegular() || target.Info.Mode()&0o111 == 0) {
		err = errors.New("not an executable file")
	}
	if err == nil {
		target.Hash, err = digest.HashFile(path)
	}
	if err != nil {
		return Target{}, fmt.Errorf("target %w", NameFile(path, err))
	}
	return target, nil
}

func findDefaultTarget() (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	for _, candidate := range []string{filepath.Join(filepath.Dir(executable), defaultTargetName), defaultTargetName} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("no target: %s is neither in %s nor on PATH; name a build with --target FILE", defaultTargetName, filepath.Dir(executable))
}
