package fault

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"lakemoor.example/crashcut/bench/night"
	"lakemoor.example/crashcut/internal/job/analysis"
	"lakemoor.example/crashcut/test/fault/load"
)

// smallSectorSuffix ends the names of the workloads that are recorded with sectors of 512 bytes.
const smallSectorSuffix = "-sector512"

// SelectForms returns the correct and broken forms of the patterns without a restart whose names match pattern.
func SelectForms(parameters night.Parameters, pattern string) ([]night.Workload, error) {
	forms, err := night.GenerateForms(parameters)
	expression := regexp.MustCompile(pattern)
	forms = slices.DeleteFunc(forms, func(form night.Workload) bool { return form.HasRestart || !expression.MatchString(form.Name) })
	for index := range forms {
		forms[index].Name += fmt.Sprintf("-%d", parameters.Ranks)
	}
	return forms, err
}

// SelectExplicitForms is SelectForms at a size that the explicit engine splits into several units.
func SelectExplicitForms(pattern string) ([]night.Workload, error) {
	return SelectForms(
		night.Parameters{Label: "explicit", Ranks: 2, Steps: 2, Writes: 1, TransferSize: 6000, StripeCount: 10, StripeSize: 4096},
		pattern)
}

// GenerateHardWorkloads returns broken workloads that the class engine splits, unlike most: one that it
// explores in shards, and for each of rankCounts, from 32 on, one that it counts in several units.
func GenerateHardWorkloads(rankCounts ...int) ([]night.Workload, error) {
	workloads, err := SelectForms(
		night.Parameters{Label: "large", Ranks: 2, Steps: 2, Writes: 1, TransferSize: 7_000_000, StripeCount: 2, StripeSize: 4 << 20},
		"lightning-unlink_first$")
	if err != nil {
		return nil, err
	}
	workloads[0].Name += smallSectorSuffix
	// A check that may parse a file gets one shard for each rank.
	const checkHeader = "def check(io):\n"
	workloads[0].Script = strings.Replace(workloads[0].Script, checkHeader,
		checkHeader+"    io.exists('/absent') and io.read_file('/absent').split()\n", 1)
	for _, rankCount := range rankCounts {
		forms, err := SelectForms(
			night.Parameters{Label: "hard", Ranks: rankCount, Steps: 5, Writes: 1, TransferSize: 40000, StripeCount: 4, StripeSize: 65536},
			"auto_fox-no_sync$")
		if err != nil {
			return nil, err
		}
		workloads = append(workloads, forms...)
	}
	return workloads, nil
}

// BuildPrograms builds the programs of the module that contains the working directory.
func BuildPrograms(ctx context.Context, outputDirectory string) error {
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-ldflags=-s -w", "-o", outputDirectory+"/",
		"lakemoor.example/crashcut/cmd/...")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}

// PrepareNight records the workloads of each engine with the programs in directory/bin, and checks them
// undisturbed on parallelism cores.
func PrepareNight(
	ctx context.Context, directory string, classWorkloads, explicitWorkloads []night.Workload, parallelism int,
) (*load.Night, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	prepared := load.Night{Directory: directory}
	for engine, workloads := range map[string][]night.Workload{analysis.ClassEngine: classWorkloads, analysis.ExplicitEngine: explicitWorkloads} {
		bySectorSize := map[int][]night.Workload{}
		for _, workload := range workloads {
			sectorSize := 4096
			if strings.HasSuffix(workload.Name, smallSectorSuffix) {
				sectorSize = 512
			}
			bySectorSize[sectorSize] = append(bySectorSize[sectorSize], workload)
		}
		for sectorSize, group := range bySectorSize {
			scriptDirectory := filepath.Join(directory, "scripts", fmt.Sprintf("%s-%d", engine, sectorSize))
			if err := night.WriteDirectory(scriptDirectory, group); err != nil {
				return nil, err
			}
			if err := prepared.RecordWorkloads(ctx, engine, scriptDirectory, sectorSize, parallelism); err != nil {
				return nil, err
			}
		}
		if err := prepared.CheckWorkloads(ctx, engine, parallelism); err != nil {
			return nil, err
		}
	}
	return load.ReadNight(directory)
}
