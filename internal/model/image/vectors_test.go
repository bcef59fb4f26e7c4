package image_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

const vectorDirectory = "../../../testdata/vectors"

func readVector(t *testing.T, name string) *persistence.Graph {
	t.Helper()
	recorded, err := trace.ReadFile(filepath.Join(vectorDirectory, name))
	if err != nil {
		t.Fatal(err)
	}
	graph, err := persistence.Build(recorded)
	if err != nil {
		t.Fatal(err)
	}
	return graph
}

func TestVectorsMatchIndependentCounts(t *testing.T) {
	content, err := os.ReadFile(filepath.Join(vectorDirectory, "expected.json"))
	if err != nil {
		t.Fatal(err)
	}
	var vectors map[string]struct{ States, Images string }
	if err := json.Unmarshal(content, &vectors); err != nil {
		t.Fatal(err)
	}
	checkedCount := 0
	for name, expected := range vectors {
		if expected.Images == "" {
			continue // Too large to enumerate; package statespace counts its states.
		}
		graph, stateCount := readVector(t, name), 0
		for range graph.EnumerateStates() {
			stateCount++
		}
		imageCount, err := image.CountNewImages(graph, stateCount, map[digest.Hash]struct{}{})
		if err != nil || strconv.Itoa(stateCount) != expected.States || strconv.Itoa(imageCount) != expected.Images {
			t.Errorf("%s: %d states, %d images, error %v; expected %+v", name, stateCount, imageCount, err, expected)
		}
		checkedCount++
	}
	if checkedCount != 200 {
		t.Errorf("checked %d vectors, expected 200", checkedCount)
	}
}

func TestCountImagesRefusesLargeTrace(t *testing.T) {
	if count, err := image.CountNewImages(readVector(t, "large200.jsonl"), 1000, map[digest.Hash]struct{}{}); err == nil {
		t.Errorf("CountNewImages returned %d, expected an error about the limit", count)
	}
}
