package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/job"
	"lakemoor.example/crashcut/internal/model/trace"
)

// traceFile is a recorded trace in memory.
type traceFile struct {
	path    string
	content []byte
	header  trace.Header
	// workload is nil if the trace's directory has no manifest.
	workload *night.Workload
}

// readTraces reads trace files and the trace files of directories.
func readTraces(paths []string) (traces []traceFile, err error) {
	for _, path := range paths {
		directory, names := filepath.Dir(path), []string{filepath.Base(path)}
		if !strings.HasSuffix(path, ".trace") {
			directory = path
			if names, _ = fs.Glob(os.DirFS(path), "*.trace"); len(names) == 0 {
				return nil, fmt.Errorf("%s: no .trace files", path)
			}
		}
		manifest, err := night.ReadManifest(filepath.Join(directory, night.ManifestName))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, name := range names {
			file := traceFile{path: filepath.Join(directory, name)}
			if file.content, err = os.ReadFile(file.path); err != nil {
				return nil, err
			}
			if file.header, err = trace.DecodeHeader(file.content); err != nil {
				return nil, fmt.Errorf("%s: %w", file.path, err)
			}
			if index := slices.IndexFunc(manifest.Workloads, func(w night.Workload) bool { return w.Name+".trace" == name }); index >= 0 {
				file.workload = &manifest.Workloads[index]
			}
			traces = append(traces, file)
		}
	}
	return traces, nil
}

// build is the target with a trailer, which changes its hash and not its behavior.
type build struct {
	content []byte
	hash    digest.Hash
}

func createBuilds(target []byte, count int) []build {
	builds := make([]build, count)
	for index := range builds {
		content := slices.Concat(target, []byte(rand.Text()))
		builds[index] = build{content, digest.HashBytes(content)}
	}
	return builds
}

// plannedJob is one trace, bound to one build.
type plannedJob struct {
	source     *traceFile
	build      build
	content    []byte
	submission api.Submission
}

func planJob(source *traceFile, name string, target build, jobOptions job.Options) (plannedJob, error) {
	content, err := trace.ReplaceTarget(source.content, target.hash.String())
	spec := job.Spec{Trace: digest.HashBytes(content), Target: target.hash, Options: jobOptions}
	return plannedJob{source, target, content, api.Submission{Name: name, Spec: spec, Cost: int64(source.header.EventCount)}}, err
}

// planBatch deals copyCount copies of the traces to developerCount developers, each of whom has one
// of the builds. The copies of a trace get different builds. As in "crashcut submit", the largest file is first.
func planBatch(traces []traceFile, builds []build, developerCount, copyCount int, jobOptions job.Options) ([][]plannedJob, error) {
	if copyCount < 1 || copyCount > len(builds) || developerCount%len(builds) != 0 {
		return nil, fmt.Errorf("%d builds must divide %d developers, and be at least as many as the %d copies", len(builds),
			developerCount, copyCount)
	}
	jobs := make([][]plannedJob, developerCount)
	for index := range traces {
		for copyIndex := range copyCount {
			developer := (index*copyCount + copyIndex) % developerCount
			planned, err := planJob(&traces[index], fmt.Sprintf("%s#%d", traces[index].path, copyIndex), builds[developer%len(builds)], jobOptions)
			if err != nil {
				return nil, err
			}
			jobs[developer] = append(jobs[developer], planned)
		}
	}
	for _, planned := range jobs {
		slices.SortStableFunc(planned, func(a, b plannedJob) int { return cmp.Compare(len(b.content), len(a.content)) })
	}
	return slices.DeleteFunc(jobs, func(planned []plannedJob) bool { return len(planned) == 0 }), nil
}
