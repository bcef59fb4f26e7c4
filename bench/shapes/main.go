// Command shapes searches for ordinary workloads that are slow or not fully evaluated. It generates loops of unusual shapes over
// all models, sector sizes and contracts, checks each, and prints its result with its processor time and memory.
//
//	go run ./bench/shapes [-first SEED] [-count N] [-calls N] [-crashcut FILE] DIR
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/result/report"
)

var (
	firstSeed   = flag.Uint64("first", 0, "the first `seed`")
	shapeCount  = flag.Uint64("count", 100, "the `number` of shapes")
	callCount   = flag.Int("calls", maxCallCount, "the largest `number` of calls of a shape")
	parallelism = flag.Int("j", 4, "the `number` of shapes that are checked at once")
	timeout     = flag.Duration("timeout", 2*time.Minute, "the longest `duration` of one command")
	programPath = flag.String("crashcut", "bin/crashcut", "the `file` of the program")
	onlyRecords = flag.Bool("record", false, "only write the scripts and the traces")
)

func main() {
	if flag.Parse(); flag.NArg() != 1 {
		log.Fatal("expected one argument, the output directory")
	}
	if err := os.MkdirAll(flag.Arg(0), 0o755); err != nil {
		log.Fatal(err)
	}
	var group errgroup.Group
	group.SetLimit(*parallelism)
	for index := range *shapeCount {
		group.Go(func() error {
			s := generateShape(*firstSeed+index, *callCount)
			description, err := checkShape(s, flag.Arg(0))
			if err != nil {
				description = "ERROR " + err.Error()
			}
			fmt.Printf("%-36s %s\n", s.name, description)
			return err
		})
	}
	if group.Wait() != nil {
		os.Exit(1)
	}
}

// runProgram returns the standard output of crashcut, and the resource usage of its process tree.
func runProgram(arguments ...string) ([]byte, *os.ProcessState, error) {
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	command := exec.CommandContext(ctx, *programPath, arguments...)
	output, err := command.Output()
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("%s: %w: %.300q", arguments[0], cmp.Or(ctx.Err(), err), exitError.Stderr)
	}
	return output, command.ProcessState, err
}

func checkShape(s shape, directory string) (description string, err error) {
	base := filepath.Join(directory, s.name)
	if err := os.WriteFile(base+".star", []byte(s.script), 0o644); err != nil {
		return "", err
	}
	_, _, err = runProgram("record", base+".star", "--output-directory", directory, "--model", s.model,
		"--sector-size", strconv.Itoa(s.sectorSize))
	if err != nil || *onlyRecords {
		return "recorded", err
	}
	output, state, err := runProgram("check", base+".trace", "--json", "-j", "1", "--contract", s.contract)
	var result report.Report
	if decodeErr := json.Unmarshal(output, &result); decodeErr != nil {
		return "", cmp.Or(err, decodeErr)
	}
	description = fmt.Sprintf("%6.1f core-s %5d MiB %s, %d findings %s", (state.UserTime() + state.SystemTime()).Seconds(),
		state.SysUsage().(*syscall.Rusage).Maxrss>>10, result.Status, len(result.Findings), result.Error)
	for _, entry := range result.Unexplorable {
		description += " UNEXPLORABLE: " + entry.Reason
	}
	return description, nil
}
