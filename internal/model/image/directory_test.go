package image_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
)

// describeTree returns the names, modes, link counts, attributes and contents below root.
func describeTree(t *testing.T, root string) string {
	t.Helper()
	var description strings.Builder
	err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		var status unix.Stat_t
		if err != nil || unix.Lstat(path, &status) != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		fmt.Fprintf(&description, "\n%s %o %d", strings.TrimPrefix(path, root), status.Mode, status.Nlink)
		buffer, value := make([]byte, 1024), make([]byte, 1024)
		length, _ := unix.Llistxattr(path, buffer)
		attributes := map[string]string{}
		for name := range strings.SplitSeq(string(buffer[:max(length, 0)]), "\x00") {
			if length, err := unix.Lgetxattr(path, name, value); err == nil {
				attributes[name] = string(value[:length])
			}
		}
		fmt.Fprint(&description, attributes)
		if entry.Type().IsRegular() {
			content, err := os.ReadFile(path)
			description.Write(content)
			return err
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return description.String()
}

// changeTree changes root as a recovery might. A change that is invalid on the current tree has no effect.
func changeTree(random *rand.Rand, root, otherDirectory string) {
	drawPath := func() string { return filepath.Join(root, "server0", tracetest.DrawPath(random)) }
	path := drawPath()
	if realParent, err := filepath.EvalSymlinks(filepath.Dir(path)); err != nil || realParent != filepath.Dir(path) {
		return
	}
	switch random.IntN(7) {
	case 0:
		_ = os.WriteFile(path, []byte(strings.Repeat("x", random.IntN(9000))), 0o644)
	case 1:
		_ = os.RemoveAll(path)
		_ = os.MkdirAll(filepath.Join(path, "x", "y"), 0o755)
		_ = os.Chmod(filepath.Join(path, "x"), 0)
	case 2:
		_ = os.RemoveAll(path)
		_ = os.Symlink(otherDirectory, path)
	case 3:
		_ = os.Chmod(path, 0o500)
	case 4:
		_ = unix.Setxattr(path, "user.other", []byte("value"), 0)
	case 5:
		_ = os.RemoveAll(path)
		_ = os.Link(drawPath(), path)
	case 6:
		_ = os.RemoveAll(root)
	}
}

func TestUpdatedDirectoryEqualsANewOne(t *testing.T) {
	directory, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	parent, err := os.Open(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer parent.Close()
	otherDirectory := t.TempDir()
	if err := os.WriteFile(filepath.Join(otherDirectory, "kept"), []byte("kept"), 0o644); err != nil {
		t.Fatal(err)
	}
	otherTree := describeTree(t, otherDirectory)
	updated, fresh := filepath.Join(directory, "updated"), filepath.Join(directory, "fresh")
	var updater image.Updater
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		g, err := persistence.Build(tracetest.Generate(random, tracetest.Options{Servers: tracetest.DrawServers(random, 2, []string{"unordered"}), EventCount: 30}))
		if err != nil {
			t.Fatal(err)
		}
		for range 8 {
			state := g.NewSet()
			for range 10 {
				state.Add(persistence.Node(random.IntN(g.GetNodeCount())))
			}
			g.CloseDownward(state)
			img := image.NewBuilder(g).Build(state)
			if err := updater.UpdateDirectory(parent, "updated", img); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if err := img.WriteDirectory(fresh); err != nil {
				t.Fatal(err)
			}
			if actual, expected := describeTree(t, updated), describeTree(t, fresh); actual != expected {
				t.Fatalf("seed %d: the updated directory is %.2000q, expected %.2000q", seed, actual, expected)
			}
			if err := os.RemoveAll(fresh); err != nil {
				t.Fatal(err)
			}
			changeTree(random, updated, otherDirectory)
		}
	}
	if err := updater.UpdateDirectory(parent, "updated", &image.Image{}); err != nil || describeTree(t, otherDirectory) != otherTree {
		t.Fatalf("the target of a symbolic link changed, or the last update failed: %v", err)
	}
}
