package reference_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/test/reference"
)

const vectorDirectory = "../../testdata/vectors"

// The vectors have expected counts only for their own models, and use calls that stripefs does not.
func TestStateCountsMatchStatespaceInEveryModel(t *testing.T) {
	t.Parallel()
	for _, model := range persistence.GetModelNames() {
		checkedCount := 0
		for index := range 200 {
			recorded, err := trace.ReadFile(filepath.Join(vectorDirectory, fmt.Sprintf("small%03d.jsonl", index)))
			if err != nil {
				t.Fatal(err)
			}
			for server := range recorded.Servers {
				recorded.Servers[server].Model = model
			}
			space, err := reference.EnumerateStates(recorded, reference.Limits{StateCount: 5000, PairCount: 50000})
			if errors.Is(err, reference.ErrTooLarge) {
				continue
			}
			graph, buildErr := persistence.Build(recorded)
			if err := errors.Join(err, buildErr); err != nil {
				t.Fatal(err)
			}
			checkedCount++
			if actual := statespace.CountStates(graph).String(); actual != strconv.Itoa(len(space.States)) {
				t.Errorf("vector %d in %s: statespace counts %s states, the reference %d", index, model, actual, len(space.States))
			}
		}
		if checkedCount < 80 {
			t.Errorf("checked %d vectors in %s, expected at least 80", checkedCount, model)
		}
	}
}

func TestStateCountsMatchVectors(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile(filepath.Join(vectorDirectory, "expected.json"))
	if err != nil {
		t.Fatal(err)
	}
	var vectors map[string]struct{ States string }
	if err := json.Unmarshal(content, &vectors); err != nil {
		t.Fatal(err)
	}
	checkedCount := 0
	for name, expected := range vectors {
		if !strings.HasPrefix(name, "small") {
			continue
		}
		recorded, err := trace.ReadFile(filepath.Join(vectorDirectory, name))
		if err != nil {
			t.Fatal(err)
		}
		space, err := reference.EnumerateStates(recorded, reference.Limits{StateCount: 1 << 20, PairCount: 1 << 23})
		if errors.Is(err, reference.ErrTooLarge) {
			continue
		}
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		checkedCount++
		if actual := strconv.Itoa(len(space.States)); actual != expected.States {
			t.Errorf("%s has %s states, expected %s", name, actual, expected.States)
		}
	}
	t.Logf("checked %d vectors", checkedCount)
	if checkedCount < 150 {
		t.Errorf("checked %d vectors, expected at least 150", checkedCount)
	}
}
