package input

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"lakemoor.example/crashcut/internal/base/digest"
)

const (
	targetName = "stripefs"
	// shortHashLength is the number of digits of a hash in a message.
	shortHashLength = 16
)

// Target is one build of stripefs.
type Target struct {
	// Path is absolute.
	Path string
	Hash digest.Hash
	// IsFetched marks a build that came from the cluster. It runs only in a sandbox.
	IsFetched bool
}

func (t Target) String() string {
	return fmt.Sprintf("%s (%s)", t.Path, t.Hash)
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
	info, err := os.Stat(path)
	if err == nil && (!info.Mode().IsRegular() || info.Mode()&0o111 == 0) {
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
	for _, candidate := range []string{filepath.Join(filepath.Dir(executable), targetName), targetName} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("no target: %s is neither in %s nor on PATH; name a build with --target FILE", targetName, filepath.Dir(executable))
}

// RequireHash returns an error unless the target is the build with the given hexadecimal hash.
func (t Target) RequireHash(hash string) error {
	if hash == t.Hash.String() {
		return nil
	}
	return fmt.Errorf("wrong target: the trace was recorded with the build %.*s, but %s is the build %.*s; name the former with --target, or record again",
		shortHashLength, hash, t.Path, shortHashLength, t.Hash)
}
