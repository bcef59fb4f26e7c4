package checkpoint_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/workload"
	"lakemoor.example/crashcut/test/stripefstest"
)

const directory = "/model/checkpoints"

var layouts = []checkpoint.Layout{checkpoint.FilePerRank, checkpoint.SharedFile}

// getData returns data whose size differs between ranks, and is 0 for rank 0.
func getData(step int64, rank int) []byte {
	return pattern.Generate(fmt.Sprint(step, "/", rank), rank*35001)
}

// saveSteps saves steps 1 to 4 and restores each.
func saveSteps(session *stripefs.Session, getLayout func(step int64) checkpoint.Layout, keep int) error {
	for step := int64(1); step <= 4; step++ {
		expected := getData(step, session.GetRank())
		if err := checkpoint.Save(session, expected, checkpoint.Options{Directory: directory, Step: step, Layout: getLayout(step), Keep: keep}); err != nil {
			return err
		}
		restored, actual, err := checkpoint.Restore(session.GetClient(), directory, session.GetRank())
		if err != nil {
			return err
		}
		if restored.Number != step || !bytes.Equal(actual, expected) {
			return fmt.Errorf("restored %d bytes of step %d, expected the %d of step %d", len(actual), restored.Number, len(expected), step)
		}
	}
	return nil
}

func TestStepsSurviveCrashes(t *testing.T) {
	for index, model := range persistence.GetModelNames() {
		for _, layout := range layouts {
			options := workload.Options{MetadataModel: model, StorageModel: model, Seed: uint64(index)}
			recorded := stripefstest.Record(t, options, stripefstest.Program{RankCount: 3, Run: func(session *stripefs.Session) error {
				return saveSteps(session, func(int64) checkpoint.Layout { return layout }, 1+index%2)
			}})
			if err := stripefstest.JudgeCrashes(recorded, 30); err != nil {
				t.Errorf("%s, %s: %v", model, layout, err)
			}
		}
	}
}

func TestPruningKeepsRecentStepsAndForeignFiles(t *testing.T) {
	stripefstest.Record(t, workload.Options{}, stripefstest.Program{
		RankCount: 2,
		Setup: func(session *stripefs.Session) error {
			// Step 9 stands for a save that a crash has interrupted.
			return errors.Join(
				session.Mkdir("/model"),
				session.Mkdir(directory),
				session.Mkdir(directory+"/step-1"),
				session.Mkdir(directory+"/step-9.checkpoint"),
			)
		},
		Run: func(session *stripefs.Session) error {
			if step, _, err := checkpoint.Restore(session.GetClient(), directory, 0); step != nil || err != nil {
				t.Errorf("an empty directory restored %v, %v", step, err)
			}
			err := saveSteps(session, func(step int64) checkpoint.Layout { return layouts[step%2] }, 2)
			names, listErr := session.GetClient().ListPath(directory)
			if expected := []string{"manifest.checkpoint", "step-1", "step-3.checkpoint", "step-4.checkpoint"}; !slices.Equal(
				names,
				expected,
			) {
				t.Errorf("the directory holds %q, expected %q", names, expected)
			}
			steps, stepsErr := checkpoint.ListSteps(session.GetClient(), directory)
			if err := errors.Join(err, listErr, stepsErr); err != nil {
				return err
			}
			older, err := checkpoint.ReadExtent(session.GetClient(), steps[0].GetExtent(directory, 1))
			if !bytes.Equal(older, getData(3, 1)) {
				t.Error("the older step has changed")
			}
			return err
		},
	})
}

func TestAnErrorOfOneRankReachesAll(t *testing.T) {
	for expected, changeOptions := range map[string]func(options *checkpoint.Options, rank int){
		"step 5 is already committed": func(options *checkpoint.Options, _ int) { options.Step = 5 },
		"keep is 0":                   func(options *checkpoint.Options, rank int) { options.Keep = rank },
		`layout is "flat"`:            func(options *checkpoint.Options, _ int) { options.Layout = "flat" },
		"is not absolute":             func(options *checkpoint.Options, _ int) { options.Directory = "model" },
		", but rank ":                 func(options *checkpoint.Options, rank int) { options.Step += int64(rank) },
	} {
		stripefstest.Record(t, workload.Options{}, stripefstest.Program{RankCount: 2, Run: func(session *stripefs.Session) error {
			options := checkpoint.Options{Directory: directory, Step: 5, Layout: checkpoint.SharedFile, Keep: 1}
			err := checkpoint.Save(session, nil, options)
			options.Step++
			changeOptions(&options, session.GetRank())
			if err := checkpoint.Save(session, nil, options); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("rank %d got %v, expected %q", session.GetRank(), err, expected)
			}
			return err
		}})
	}
}
