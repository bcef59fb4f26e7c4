package stripefs_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/stripefstest"
	"lakemoor.example/crashcut/test/testutil"
)

var workloadCount = flag.Int("workloads", 12, "number of random workloads per model in TestRacingCallsKeepTheContract")

// racingRank makes random calls on so few names that ranks collide, and accepts the errors of POSIX.
type racingRank struct {
	session *stripefs.Session
	random  *rand.Rand
	files   []*stripefs.File
}

func (r *racingRank) drawDirectory() string {
	return []string{"", "/a", "/a", "/b", "/c", "/c", "/a/b", "/b/a", "/c/a"}[r.random.IntN(9)]
}

func (r *racingRank) drawFilePath() string {
	return r.drawDirectory() + []string{"/f", "/g"}[r.random.IntN(2)]
}

func (r *racingRank) drawOffset() int64 {
	return []int64{0, 0, 100, 4096, 5000, 8192, 13000}[r.random.IntN(7)]
}

func (r *racingRank) keepFile(file *stripefs.File, err error) error {
	if err == nil {
		r.files = append(r.files, file)
	}
	return err
}

func (r *racingRank) callOnFile() error {
	if len(r.files) == 0 {
		return r.keepFile(r.session.Open("/a/f"))
	}
	file := r.files[max(0, len(r.files)-1-r.random.IntN(2))]
	switch r.random.IntN(5) {
	case 0:
		return file.Truncate(r.drawOffset())
	case 1, 2:
		return file.Sync()
	default:
		return file.WriteAt(pattern.Generate(fmt.Sprint(r.random.Uint64()), 1+int(r.drawOffset())), r.drawOffset())
	}
}

func (r *racingRank) makeCall() error {
	switch choice := r.random.IntN(24); {
	case choice < 3:
		return r.keepFile(r.session.Create(r.drawFilePath(), stripefs.Layout{StripeCount: 1 + r.random.IntN(3), StripeSize: 4096}))
	case choice < 4:
		return r.keepFile(r.session.Open(r.drawFilePath()))
	case choice < 9:
		return r.session.Rename(r.drawFilePath(), r.drawFilePath())
	case choice < 11:
		return r.session.Unlink(r.drawFilePath())
	case choice < 12:
		return r.session.Mkdir(r.drawDirectory() + "/")
	case choice < 14:
		return r.session.Rmdir(r.drawDirectory() + "/")
	case choice < 16:
		return r.session.Rename(r.drawDirectory()+"/", r.drawDirectory()+"/")
	case choice < 18:
		return r.session.SyncDirectory(r.drawDirectory() + "/")
	default:
		return r.callOnFile()
	}
}

func isExpectedError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return err == nil ||
		slices.Contains(
			[]syscall.Errno{syscall.ENOENT, syscall.EEXIST, syscall.ENOTEMPTY, syscall.EINVAL, syscall.EBUSY, syscall.ESTALE},
			errno,
		)
}

func setUpTree(session *stripefs.Session) error {
	err := errors.Join(session.Mkdir("/a"), session.Mkdir("/b"), session.Mkdir("/c"))
	for _, name := range []string{"/a/f", "/a/g", "/b/f", "/c/g"} {
		file, createErr := session.Create(name, stripefs.Layout{StripeCount: 2, StripeSize: 4096})
		if createErr != nil {
			return createErr
		}
		err = errors.Join(err, file.WriteAt(pattern.Generate(name, 9000), 0))
	}
	return err
}

func newRacingProgram(seed uint64) stripefstest.Program {
	rankCount := 1 + int(seed%3)
	return stripefstest.Program{RankCount: rankCount, Setup: setUpTree, Run: func(session *stripefs.Session) error {
		rank := &racingRank{session: session, random: rand.New(rand.NewPCG(seed, uint64(session.GetRank())))}
		for range 60 / rankCount {
			if err := rank.makeCall(); !isExpectedError(err) {
				return err
			}
		}
		return nil
	}}
}

func TestRacingCallsKeepTheContract(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	models := persistence.GetModelNames()
	for _, model := range models {
		t.Run(model, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(*workloadCount) {
				options := workload.Options{MetadataModel: model, StorageModel: model, SectorSize: []int{4096, 512}[seed/2%2], Seed: seed}
				if seed%2 == 1 {
					options.StorageModel = models[int(seed/2)%len(models)]
				}
				recorded := stripefstest.Record(t, options, newRacingProgram(seed))
				if err := stripefstest.JudgeCrashes(recorded, 10); err != nil {
					t.Errorf("%+v: %v", options, err)
				}
			}
		})
	}
}

// TestNarrowCrashWindows runs the short sequences whose failing states a random workload rarely
// reaches. In the tree of setUpTree, /a and /c are on one metadata server and /b on the other.
func TestNarrowCrashWindows(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for name, run := range map[string]func(*stripefs.Session) error{
		"a new entry replaces a durable one": func(s *stripefs.Session) error {
			_, err := s.Create("/a/new", stripefs.GetDefaultLayout())
			return errors.Join(err, s.Rename("/a/new", "/a/f"))
		},
		"a move follows a rename of its source": func(s *stripefs.Session) error {
			return errors.Join(s.Rename("/a/f", "/a/new"), s.Rename("/a/new", "/b/new"))
		},
		"a move replaces a renamed entry": func(s *stripefs.Session) error {
			return errors.Join(s.Rename("/a/f", "/a/new"), s.Rename("/b/f", "/a/new"))
		},
		"a move empties a directory that is then removed": func(s *stripefs.Session) error {
			return errors.Join(s.Rename("/c/g", "/a/new"), s.Rmdir("/c"))
		},
		"a moved file is removed with its new directory": func(s *stripefs.Session) error {
			return errors.Join(s.Rename("/a/f", "/c/f"), s.Unlink("/c/f"), s.Unlink("/c/g"), s.Rmdir("/c"), s.SyncDirectory("/"))
		},
		"a file moves below new directories": func(s *stripefs.Session) error {
			return errors.Join(s.Mkdir("/a/d"), s.Mkdir("/a/d/e"), s.Rename("/a/f", "/a/d/e/f"), s.Mkdir("/a/h"), s.Rename("/b/f", "/a/h/f"))
		},
		"a write fills a synced hole": func(s *stripefs.Session) error {
			file, err := s.Open("/a/f")
			return errors.Join(err, file.WriteAt([]byte("end"), 32768), file.Sync(), file.WriteAt([]byte("hole"), 16384))
		},
	} {
		for _, model := range persistence.GetModelNames() {
			recorded := stripefstest.Record(
				t,
				workload.Options{MetadataModel: model, StorageModel: model},
				stripefstest.Program{RankCount: 1, Setup: setUpTree, Run: run},
			)
			if err := stripefstest.JudgeCrashes(recorded, 10); err != nil {
				t.Errorf("%s, on %s: %v", name, model, err)
			}
		}
	}
}
