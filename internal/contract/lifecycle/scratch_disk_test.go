package lifecycle

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/test/testutil"
)

func TestScratchDiskReadsEqualThoseOfItsDirectory(t *testing.T) {
	directory, err := disk.OpenDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	cached, random := &scratchDisk{OS: directory, names: buildTestImage(t).GetDisks()[0]}, rand.New(rand.NewPCG(1, 0))
	for step := range 3000 {
		path, offset, length := []string{"/a", "/a", "/b"}[random.IntN(3)], random.Int64N(2*readAheadLength), random.IntN(5000)
		readRange := func(source disk.Disk) string {
			buffer := make([]byte, length)
			count, err := source.ReadAt(path, buffer, offset)
			return fmt.Sprint(err) + string(buffer[:count])
		}
		readRange(cached)
		_ = []func() error{ // A failed change is a case too.
			func() error { return cached.Create(path) },
			func() error { return cached.Unlink(path) },
			func() error { return cached.Rename("/b", "/a") },
			func() error { return cached.Truncate(path, random.Int64N(3*readAheadLength)) },
			func() error { return cached.Trim(path, offset+1) },
			func() error { return cached.WriteAt(path, bytes.Repeat([]byte{byte(step)}, length), offset) },
			func() error { offset += random.Int64N(readAheadLength); return nil },
		}[random.IntN(7)]()
		if readRange(cached) != readRange(directory) {
			t.Fatalf("step %d: the %d bytes at offset %d of %s differ", step, length, offset, path)
		}
	}
}

// buildTestImage returns an image with the file /stored.
func buildTestImage(t *testing.T) *image.Image {
	setup := []trace.Event{{Op: trace.Create, Path: "/stored"}}
	graph := testutil.RequireValue(persistence.Build(tracetest.NewSingleServer(trace.DefaultModel, setup, nil)))(t)
	return image.NewBuilder(graph).Build(graph.NewSet())
}

func TestRemovalOfOneImageFileVoidsAReplay(t *testing.T) {
	for name, replay := range map[string]func(d disk.Disk, root string) error{
		"own changes": func(d disk.Disk, _ string) error {
			return errors.Join(d.Mkdir("/d"), d.Link("/stored", "/d/link"), d.Unlink("/stored"), d.Rename("/d", "/e"), d.Mkdir("/f"), d.Rmdir("/f"))
		},
		"stored file":  func(_ disk.Disk, root string) error { return os.Remove(root + "/stored") },
		"created file": func(d disk.Disk, root string) error { return errors.Join(d.Create("/new"), os.Remove(root+"/new")) },
		"recreated file": func(d disk.Disk, root string) error {
			return errors.Join(os.Remove(root+"/stored"), d.Create("/stored"))
		},
	} {
		crashed, directory := buildTestImage(t), t.TempDir()
		err := useDisks(crashed, directory, func(disks []disk.Disk) {
			if err := replay(disks[0], filepath.Join(directory, crashed.GetServerName(0))); err != nil {
				t.Fatal(err)
			}
		})
		if strings.Contains(fmt.Sprint(err), image.ErrEntryRemoved.Error()) != (name != "own changes") {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
