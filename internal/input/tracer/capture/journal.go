package capture

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"lakemoor.example/crashcut/internal/job/sandbox"
)

// maxJournalSize bounds the bytes that the baseline copies for its reruns.
const maxJournalSize = 4 << 30

// Preimage is what a path held before the program first changed it.
type Preimage struct {
	Path string
	// CopyPath is empty if Path did not exist.
	CopyPath string
}

// InheritedFile is the initial state of a descriptor that the program inherits.
type InheritedFile struct {
	Path   string
	Flags  int
	Offset int64
	// With IsDuplicate, it shares its open file description with the descriptor Original.
	IsDuplicate bool
	Original    int
}

// Journal is the undo log of the baseline, from which a rerun gets the initial files.
type Journal struct {
	// RootCopies is indexed like Directories.Roots. Preimages holds the other paths, in the order of their first change.
	RootCopies []string
	Preimages  []Preimage
	// ChangedDirectories holds the directories outside the roots in which the program has tried to change something.
	ChangedDirectories map[string]bool
	// UnwritablePaths holds the paths at which such an attempt fails outside the sandbox too.
	UnwritablePaths map[string]bool
	// InheritedFiles is indexed by a descriptor. It holds the files and directories that are read-only or in a root.
	InheritedFiles map[int]InheritedFile
	// MountPoints are those outside the sandbox.
	MountPoints []string
	// JournalError, unless empty, says why the journal is incomplete.
	JournalError string
}

// journalWriter fills a Journal with copies in directory.
type journalWriter struct {
	*Journal
	directory  string
	isSaved    map[string]bool
	copiedSize int64
}

// CopyTree copies a file or a directory with its modes, times, attributes and hard links.
func CopyTree(sourcePath, destinationPath string) error {
	output, err := exec.Command("/bin/cp", "-a", "--", sourcePath, destinationPath).CombinedOutput()
	if err != nil {
		return fmt.Errorf("copy %s: %w: %.200s", sourcePath, err, bytes.TrimSpace(output))
	}
	return nil
}

// copyPath returns the path of a copy of absolutePath, which exists unless w.JournalError is set.
func (w *journalWriter) copyPath(absolutePath string) string {
	if w.JournalError != "" {
		return ""
	}
	copyPath := fmt.Sprint(w.directory, "/preimage", len(w.RootCopies)+len(w.Preimages))
	err := filepath.Walk(absolutePath, func(_ string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		if w.copiedSize += info.Size(); w.copiedSize > maxJournalSize {
			return fmt.Errorf("with %s, the initial files exceed %d GiB", absolutePath, maxJournalSize>>30)
		}
		return nil
	})
	if err == nil {
		err = CopyTree(absolutePath, copyPath)
	}
	if err != nil {
		w.JournalError = err.Error()
	}
	return copyPath
}

// savePath adds the preimage of absolutePath, unless the journal has that of the path or an ancestor.
func (w *journalWriter) savePath(absolutePath string) {
	for ancestor := absolutePath; ancestor != "/"; ancestor = filepath.Dir(ancestor) {
		if w.isSaved[ancestor] {
			return
		}
	}
	added := Preimage{Path: absolutePath}
	if _, err := os.Lstat(absolutePath); !errors.Is(err, fs.ErrNotExist) {
		added.CopyPath = w.copyPath(absolutePath)
	}
	w.isSaved[absolutePath], w.ChangedDirectories[filepath.Dir(absolutePath)] = true, true
	w.Preimages = append(w.Preimages, added)
}

// restorePreimages undoes the changes of the baseline. The copy of a directory includes the earlier changes below it,
// so the order is the reverse of the journal's.
func restorePreimages(preimages []Preimage) error {
	if !sandbox.IsConfined() {
		return errors.New("a rerun needs a sandbox")
	}
	for _, preimage := range slices.Backward(preimages) {
		err := sandbox.RemoveTree(preimage.Path)
		if err == nil && preimage.CopyPath != "" {
			err = CopyTree(preimage.CopyPath, preimage.Path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
