package tally

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/count/statespace"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// Classes gives every state of a trace a verdict. Category i holds the states that satisfy
// Guards.Roots[i] and no earlier root. The states that satisfy none passed.
//
// The guards are over states: after negations are pushed down to the literals, "event is in" means that
// every persist node below the event is in, and "event is out" that every one above it is out.
type Classes struct {
	Guards     guard.Exported `json:"guards"`
	Categories []Category     `json:"categories"`
	// Precount is stored with the classes, so that a listing need not count the total again.
	Precount Precount `json:"precount,omitzero"`
	// Rewriting is the argument of statespace.NewSpaceWithin. It is stored, because units refer to the terms by index.
	statespace.Rewriting
}

func (c *Classes) hasCategories() bool { return len(c.Categories)+len(c.Guards.Roots) > 0 }

// Category is the failed states of one finding, or the states that are unexplorable for one reason.
type Category struct {
	// FindingID is empty if the states are unexplorable.
	FindingID string `json:"finding_id,omitempty"`
	// Reason says why the states are unexplorable.
	Reason string `json:"reason,omitempty"`
	// Source is the source line of the finding, or of the code that was not explored.
	Source string `json:"source,omitempty"`
	// Witness, if not nil, is a state that is tallied whatever the budget. Like any state, it counts
	// under the first category that covers it.
	Witness persistence.Set `json:"witness,omitempty"`
}

// ClassesArtifact is the key in report.Summary.Artifacts of the blob that holds a job's Classes.
const ClassesArtifact = "classes"

const (
	// classesHeader is followed by JSON, compressed with DEFLATE.
	classesHeader = "crashcut-classes 1\n"
	// maxClassesSize bounds the decompressed size of a classes blob.
	maxClassesSize = 512 << 20
)

func encodeClasses(classes Classes) ([]byte, error) {
	buffer := bytes.NewBufferString(classesHeader)
	compressor, err := flate.NewWriter(buffer, flate.BestSpeed)
	if err != nil {
		return nil, err
	}
	if err := json.NewEncoder(compressor).Encode(classes); err != nil {
		return nil, err
	}
	if err := compressor.Close(); err != nil {
		return nil, err
	}
	return buffer.Bytes(), nil
}

// LoadClasses reads the blob that ClassesArtifact names. The zero hash stands for no categories.
func LoadClasses(ctx context.Context, environment job.Environment, hash digest.Hash) (Classes, error) {
	if hash.IsZero() {
		return Classes{}, nil
	}
	path, err := environment.GetBlobPath(ctx, hash)
	if err != nil {
		return Classes{}, err
	}
	return ReadClasses(path)
}

// ReadClasses reads a file that holds a classes blob.
func ReadClasses(path string) (Classes, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Classes{}, err
	}
	compressed, hasHeader := bytes.CutPrefix(data, []byte(classesHeader))
	if !hasHeader {
		return Classes{}, fmt.Errorf("%s: the header is not %q", path, classesHeader)
	}
	var classes Classes
	if err := json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(compressed)), maxClassesSize)).Decode(&classes); err != nil {
		return Classes{}, fmt.Errorf("%s: invalid classes: %w", path, err)
	}
	return classes, nil
}
