package main

import (
	"bufio"
	"errors"
	"os"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestSubmitPrintsAReportWhileAnotherJobRuns(t *testing.T) {
	testutil.SkipLongTest(t)
	w := newWorkspace(t)
	w.startCluster()
	flags := w.writeLongWorkload()
	for format, expected := range map[string]string{"--json": `{"name":"broken"`, "--quiet": "FAILED broken"} {
		arguments := []string{"submit", "long.star", "in/broken.star", format, "--batch", "b" + format, "--witness-directory", "w" + format}
		if format == "--json" { // Its lines are in the order of the inputs.
			arguments[1], arguments[2] = arguments[2], arguments[1]
		}
		arguments = append(arguments, "--details", "--junit", "junit"+format)
		command := w.newCommand(append(arguments, flags...)...)
		stdout, err := command.StdoutPipe()
		w.requireSuccess(errors.Join(err, command.Start()))
		line, err := bufio.NewReader(stdout).ReadString('\n')
		w.requireSuccess(err)
		w.requireText(line, expected)
		w.requireText(w.findWitness("w"+format), "broken")
		w.requireSuccess(command.Process.Signal(os.Interrupt))
		if err := command.Wait(); command.ProcessState.ExitCode() != 1 {
			t.Errorf("the interrupted command ended with %v, expected exit status 1", err)
		}
		w.requireText(w.readFile("junit"+format), "<failure")
		w.runCommand(0, "cancel", "--batch", "b"+format)
	}
}
