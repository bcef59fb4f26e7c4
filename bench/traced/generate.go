package main

import (
	"embed"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

//go:embed kinds prelude shared run_job.sh
var sources embed.FS

// nightOptions determines all jobs of a night.
type nightOptions struct {
	seed     uint64
	jobCount int
	// kinds is empty for all kinds.
	kinds []string
	// The data size of a job is log-uniform between these bounds.
	minimumBytes, maximumBytes int
}

// generatedJob is one program with its checker.
type generatedJob struct {
	name, kind                           string
	hasBug                               bool
	seed, rowCount, stepCount, rankCount int
}

// getSuffix returns the end of the job's name, which gives its expected verdict.
func (j generatedJob) getSuffix() string {
	if j.hasBug {
		return ".fail"
	}
	return ".pass"
}

func listKinds() (kinds []string) {
	entries, _ := sources.ReadDir("kinds") // The directory is embedded.
	for _, entry := range entries {
		kinds = append(kinds, entry.Name())
	}
	return kinds
}

// listJobs begins with each kind in both forms. One in five of the later jobs has the bug.
func (o nightOptions) listJobs() ([]generatedJob, error) {
	kinds := o.kinds
	for _, kind := range kinds {
		if !slices.Contains(listKinds(), kind) {
			return nil, fmt.Errorf("--kind is %q, expected one of %s", kind, strings.Join(listKinds(), ", "))
		}
	}
	if len(kinds) == 0 {
		kinds = listKinds()
	}
	if o.jobCount < 1 || o.minimumBytes < 1 || o.maximumBytes < o.minimumBytes {
		return nil, fmt.Errorf("--count is %d, --minimum-bytes %d and --maximum-bytes %d, expected positive values and ascending bounds",
			o.jobCount, o.minimumBytes, o.maximumBytes)
	}
	jobs := make([]generatedJob, o.jobCount)
	for index := range jobs {
		random := rand.New(rand.NewPCG(o.seed, uint64(index)))
		job := generatedJob{
			kind: kinds[random.IntN(len(kinds))], hasBug: random.IntN(5) == 0,
			seed: random.IntN(1_000_000), stepCount: 3 + random.IntN(6), rankCount: 2 + random.IntN(3),
		}
		if index < 2*len(kinds) {
			job.kind = kinds[index/2]
			job.hasBug = index%2 == 1
		}
		// A field has twice as many columns as rows, and 4 bytes per value. Each number of ranks divides 12.
		totalBytes := float64(o.minimumBytes) * math.Pow(float64(o.maximumBytes)/float64(o.minimumBytes), random.Float64())
		job.rowCount = 12 * max(1, int(math.Round(math.Sqrt(totalBytes/float64(job.stepCount)/8)/12)))
		job.name = fmt.Sprintf("%03d_%s%s", index, job.kind, job.getSuffix())
		jobs[index] = job
	}
	return jobs, nil
}

// formatHeader returns the lines that precede the source of a file with the given extension: the job's constants, and the prelude
// of that language. A checker must be a single file.
func (j generatedJob) formatHeader(extension string) []byte {
	var header []byte
	format := "#define %s %d\n"
	switch extension {
	case ".py":
		header = []byte("#!/usr/bin/env python3\n")
		format = "%s = %d\n"
	case ".sh":
		header = []byte("#!/bin/sh\n")
		format = "%s=%d\n"
	}
	hasBug := 0
	if j.hasBug {
		hasBug = 1
	}
	for _, constant := range []struct {
		name  string
		value int
	}{
		{"HAS_BUG", hasBug}, {"SEED", j.seed}, {"ROW_COUNT", j.rowCount}, {"COLUMN_COUNT", 2 * j.rowCount},
		{"STEP_COUNT", j.stepCount}, {"RANK_COUNT", j.rankCount},
	} {
		header = fmt.Appendf(header, format, constant.name, constant.value)
	}
	prelude, _ := sources.ReadFile("prelude/prelude" + extension) // Shell scripts have none.
	return append(header, prelude...)
}

// writeSources writes the files of the job's kind to directory, and each shared file that its job.sh names.
func (j generatedJob) writeSources(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	definition, err := sources.ReadFile(path.Join("kinds", j.kind, "job.sh"))
	if err != nil {
		return err
	}
	ownPaths, _ := fs.Glob(sources, path.Join("kinds", j.kind, "*")) // The patterns are valid.
	sharedPaths, _ := fs.Glob(sources, "shared/*")
	sharedPaths = slices.DeleteFunc(sharedPaths, func(sourcePath string) bool { return !strings.Contains(string(definition), path.Base(sourcePath)) })
	for _, sourcePath := range append(ownPaths, sharedPaths...) {
		content, err := sources.ReadFile(sourcePath)
		if err != nil {
			return err
		}
		content = append(j.formatHeader(path.Ext(sourcePath)), content...)
		if err := os.WriteFile(filepath.Join(directory, path.Base(sourcePath)), content, 0o755); err != nil {
			return err
		}
	}
	return nil
}
