package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/model/trace"
)

// inputFile is a trace or a script.
type inputFile struct {
	input.Source
	// callCount is 0 for a script.
	callCount int
	// workload is nil if the file's directory has no manifest.
	workload *night.Workload
}

// listInputs returns the files that paths name, as "crashcut submit" does.
func listInputs(paths []string) (files []inputFile, err error) {
	sources, failures := input.ListSources(paths, 0, 1)
	manifests := map[string]night.Manifest{}
	for _, source := range sources {
		directory := filepath.Dir(source.Path)
		if _, isRead := manifests[directory]; !isRead {
			if manifests[directory], err = night.ReadManifest(filepath.Join(directory, night.ManifestName)); !errors.Is(err, fs.ErrNotExist) {
				failures = append(failures, err)
			}
		}
		file, workloads := inputFile{Source: source}, manifests[directory].Workloads
		if index := slices.IndexFunc(workloads, func(w night.Workload) bool { return w.Name == source.Name }); index >= 0 {
			file.workload = &workloads[index]
		}
		if !source.IsWorkload() {
			header, err := trace.ReadHeader(source.Path)
			file.callCount, failures = header.CallCount, append(failures, err)
		}
		files = append(files, file)
	}
	return files, errors.Join(failures...)
}

// build is a copy of a target with a random trailer, so that no job reuses the result of an earlier batch.
type build struct {
	path string
	hash digest.Hash
}

func copyBuild(sourcePath, directory string) (build, error) {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return build{}, err
	}
	content = append(content, rand.Text()...)
	copied := build{filepath.Join(directory, "stripefs"), digest.HashBytes(content)}
	return copied, os.WriteFile(copied.path, content, 0o755)
}

// plannedJob is one copy of an input.
type plannedJob struct {
	source    *inputFile
	copyIndex int
}

// writeInput copies the input to directory, as if target had recorded it, and returns the job's name. The name of a script
// is part of its findings, so it stays.
func (p plannedJob) writeInput(directory string, target build) (name string, err error) {
	content, err := os.ReadFile(p.source.Path)
	if name = p.source.Name; err == nil && !p.source.IsWorkload() {
		name = strings.TrimSuffix(fmt.Sprintf("%s#%d", name, p.copyIndex), "#0")
		content, err = trace.ReplaceTarget(content, target.hash.String())
	}
	return name, errors.Join(err, os.WriteFile(filepath.Join(directory, name+filepath.Ext(p.source.Path)), content, 0o644))
}

// planBatch assigns copyCount copies of each file to different developers. The share of the developer with index k is
// about proportional to 1/(k+1), so that a few submit most of the jobs.
func planBatch(files []inputFile, developerCount, copyCount int) ([][]plannedJob, error) {
	if copyCount < 1 || copyCount > developerCount {
		return nil, fmt.Errorf("--copies is %d, expected 1 to %d", copyCount, developerCount)
	}
	jobs, random := make([][]plannedJob, developerCount), mathrand.New(mathrand.NewPCG(1, 1))
	for index := range files {
		owner := index
		if index >= developerCount {
			owner = int(math.Pow(float64(developerCount+1), random.Float64())) - 1
		}
		for copyIndex := range copyCount {
			developer := (owner + copyIndex) % developerCount
			jobs[developer] = append(jobs[developer], plannedJob{&files[index], copyIndex})
		}
	}
	return slices.DeleteFunc(jobs, func(planned []plannedJob) bool { return len(planned) == 0 }), nil
}
