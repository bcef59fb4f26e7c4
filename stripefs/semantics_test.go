package stripefs_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/stripefstest"
)

// compareTrees returns an error unless a directory of stripefs equals the local directory root+name.
func compareTrees(client *stripefs.Client, root, name string) error {
	entry, err := client.LookupPath(name)
	if err != nil {
		return err
	}
	if entry.Kind == disk.File {
		actual, err := client.ReadAll(entry, 0, -1)
		expected, localErr := os.ReadFile(root + name)
		if !bytes.Equal(actual, expected) {
			return fmt.Errorf("%s has %d bytes, expected %d other bytes", name, len(actual), len(expected))
		}
		return errors.Join(err, localErr)
	}
	actual, err := client.ListPath(name)
	expected, localErr := os.ReadDir(root + name)
	if !slices.EqualFunc(actual, expected, func(a string, b fs.DirEntry) bool { return a == b.Name() }) {
		return fmt.Errorf("%s has the entries %q, expected %v", name, actual, expected)
	}
	err = errors.Join(err, localErr)
	for _, child := range actual {
		err = errors.Join(err, compareTrees(client, root, path.Join(name, child)))
	}
	return err
}

// callBoth makes one random call on stripefs and below the local directory root, and returns both results.
func callBoth(session *stripefs.Session, root string, random *rand.Rand) (description string, actual, expected error) {
	drawPath := func() (name string) {
		for range 1 + random.IntN(2) + random.IntN(2)*random.IntN(2) {
			name += "/" + []string{"a", "b", "é \xff"}[random.IntN(3)]
		}
		return name
	}
	name, offset := drawPath(), random.Int64N(40000)
	switch choice := random.IntN(10); choice {
	case 0, 1:
		return "mkdir " + name, session.Mkdir(name), syscall.Mkdir(root+name, 0o700)
	case 2:
		return "rmdir " + name, session.Rmdir(name), syscall.Rmdir(root + name)
	case 3:
		return "unlink " + name, session.Unlink(name), syscall.Unlink(root + name)
	case 4, 5:
		newName := drawPath()
		return "rename " + name + " " + newName, session.Rename(name, newName), syscall.Rename(root+name, root+newName)
	case 6:
		_, err := session.Create(name, stripefs.Layout{StripeCount: 1 + random.IntN(10), StripeSize: 4096 * (1 + random.Int64N(2))})
		return "create " + name, err, os.WriteFile(root+name, nil, 0o600)
	default:
		file, err := session.Open(name)
		local, localErr := os.OpenFile(root+name, os.O_RDWR, 0)
		defer local.Close()
		if err != nil || localErr != nil {
			return "open " + name, err, localErr
		}
		if choice == 7 {
			return "truncate " + name, file.Truncate(offset), local.Truncate(offset)
		}
		data := pattern.Generate(fmt.Sprint(offset), random.IntN(60000))
		_, localErr = local.WriteAt(data, offset)
		return "write " + name, file.WriteAt(data, offset), localErr
	}
}

func TestCallsAgreeWithTheLocalFileSystem(t *testing.T) {
	for seed := range uint64(4) {
		root, random := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
		model := []string{"ext4-ordered", "posix"}[seed%2]
		stripefstest.Record(
			t,
			workload.Options{MetadataModel: model, StorageModel: model},
			stripefstest.Program{RankCount: 1, Run: func(session *stripefs.Session) error {
				for index := range 400 {
					description, actual, expected := callBoth(session, root, random)
					actualErrno, _ := errors.AsType[syscall.Errno](actual)
					expectedErrno, _ := errors.AsType[syscall.Errno](expected)
					// POSIX does not say which error a rename returns if several apply.
					if (actual == nil) != (expected == nil) || actualErrno != expectedErrno && !strings.HasPrefix(description, "rename") {
						t.Fatalf("seed %d, call %d: %s returned %v, expected %v", seed, index, description, actual, expected)
					}
					if err := compareTrees(session.GetClient(), root, "/"); err != nil {
						return fmt.Errorf("seed %d, call %d: %s: %w", seed, index, description, err)
					}
				}
				return nil
			}},
		)
	}
}

func TestHandlesOfRemovedFilesAreStale(t *testing.T) {
	// /other is on metadata1 and /same on metadata0, where the file's size is.
	for _, removals := range [][][2]string{
		{{"/file", ""}}, {{"/new", "/file"}},
		{{"/file", "/other/file"}, {"/other/file", ""}},
		{{"/file", "/other/file"}, {"/new", "/other/file"}},
		{{"/file", "/same/file"}, {"/new", "/same/file"}},
	} {
		stripefstest.Record(t, workload.Options{}, stripefstest.Program{RankCount: 1, Run: func(session *stripefs.Session) error {
			file, err := session.Create("/file", stripefs.GetDefaultLayout())
			_, newErr := session.Create("/new", stripefs.GetDefaultLayout())
			err = errors.Join(err, newErr, session.Mkdir("/other"), session.Mkdir("/same"))
			for _, names := range removals {
				if err = errors.Join(err, file.WriteAt([]byte("x"), 0)); names[1] == "" {
					err = errors.Join(err, session.Unlink(names[0]))
				} else {
					err = errors.Join(err, session.Rename(names[0], names[1]))
				}
			}
			_, readErr := file.ReadAt(0, 1)
			for index, callErr := range []error{readErr, file.WriteAt([]byte("x"), 0), file.WriteAt(nil, 0), file.Truncate(1), file.Sync()} {
				if !errors.Is(callErr, syscall.ESTALE) {
					t.Errorf("after %q, call %d returned %v, expected ESTALE", removals, index, callErr)
				}
			}
			return errors.Join(err, file.Close())
		}})
	}
}

func TestRacingWriteAndTruncateTakeEffectInOneOrder(t *testing.T) {
	const size = 20000
	oldData, newData := pattern.Generate("old", size), pattern.Generate("new", size)
	outcomes := map[int]int{}
	for seed := range uint64(100) {
		stripefstest.Record(t, workload.Options{Seed: seed}, stripefstest.Program{
			RankCount: 2,
			Setup: func(session *stripefs.Session) error {
				file, err := session.Create("/file", stripefs.Layout{StripeCount: 5, StripeSize: 4096})
				return errors.Join(err, file.WriteAt(oldData, 0))
			},
			Run: func(session *stripefs.Session) error {
				file, err := session.Open("/file")
				if session.GetRank() == 1 {
					for range seed % 3 {
						_, lookupErr := session.GetClient().LookupPath("/file")
						err = errors.Join(err, lookupErr)
					}
					return errors.Join(err, file.Truncate(0), session.Barrier())
				}
				err = errors.Join(err, file.WriteAt(newData, 0), session.Barrier())
				data, readErr := file.ReadAt(0, size)
				err = errors.Join(err, readErr, file.Truncate(size))
				extended, readErr := file.ReadAt(0, size)
				if outcomes[len(data)]++; !bytes.Equal(data, newData) && (len(data) > 0 || !bytes.Equal(extended, make([]byte, size))) {
					t.Errorf("seed %d: the file of %d bytes is neither as written nor empty", seed, len(data))
				}
				return errors.Join(err, readErr)
			},
		})
	}
	if len(outcomes) != 2 {
		t.Errorf("the sizes occurred %v times, expected both orders", outcomes)
	}
}

func TestRacingDirectoryMovesMakeNoCycle(t *testing.T) {
	for seed := range uint64(30) {
		successCount := 0
		stripefstest.Record(t, workload.Options{Seed: seed}, stripefstest.Program{
			RankCount: 2,
			Setup: func(session *stripefs.Session) error {
				return errors.Join(session.Mkdir("/0"), session.Mkdir("/1"))
			},
			Run: func(session *stripefs.Session) error {
				err := session.Rename(fmt.Sprint("/", session.GetRank()), fmt.Sprint("/", 1-session.GetRank(), "/child"))
				if err == nil {
					successCount++
				} else if !errors.Is(err, syscall.ENOENT) {
					return err
				}
				return nil
			},
		})
		if successCount != 1 {
			t.Errorf("seed %d: %d moves succeeded, expected 1", seed, successCount)
		}
	}
}

func TestParseEntry(t *testing.T) {
	for _, entry := range []stripefs.Entry{{}, stripefs.GetRootEntry(), {ID: 1 << 40, Kind: disk.File, Layout: stripefs.GetDefaultLayout()}} {
		if parsed, err := stripefs.ParseEntry(entry.String()); parsed != entry || err != nil {
			t.Errorf("%q is parsed as %v, %v", entry, parsed, err)
		}
	}
	for _, text := range []string{"d", "x:1", "d:1:1:4096", "f:1", "f:1:0:4096", "f:1:1:100", "f:z:1:4096"} {
		if _, err := stripefs.ParseEntry(text); !errors.Is(err, syscall.EUCLEAN) {
			t.Errorf("%q returned %v, expected EUCLEAN", text, err)
		}
	}
}
