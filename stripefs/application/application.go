// Package application makes a Go program's own restart function the check of its recordings.
package application

import (
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"

	"lakemoor.example/crashcut/sdk/check"
	"lakemoor.example/crashcut/sdk/instrument"
	"lakemoor.example/crashcut/sdk/record"
	"lakemoor.example/crashcut/sdk/target"
	"lakemoor.example/crashcut/sdk/task"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/oracle"
)

// diskFormat keeps a build without the check from evaluating the program's traces.
const diskFormat = stripefs.DiskFormat + "+restart"

// Program is a parallel program on stripefs.
type Program struct {
	// Run is one rank. Like Restart, it runs in a sandbox with only the arguments and the declared inputs.
	Run func(session *stripefs.Session) error
	// Restart reads the recovered file system. A crash state fails if it returns an error or panics. It must be
	// deterministic, keep nothing between calls, and not write.
	Restart func(client *stripefs.Client) error
	// AfterMark, unless empty, limits Restart to the crashes after a Session.Mark with this label.
	AfterMark string
}

// init serves a new target until it has a trace, because main may fail without the recorded arguments.
// It confines a recorded rank before package main is initialized.
func init() {
	if err := record.EnterSandbox(); err != nil {
		log.Fatal(err)
	}
	if len(os.Args) != 2 || os.Args[1] != target.Subcommand {
		return
	}
	if err := (target.Definition{DiskFormat: diskFormat, Contracts: oracle.ListContracts()}).Serve(); err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

// Main runs the program as one rank, or as the target of its own traces if crashcut has started it as one.
// It exits after an error.
func Main(program Program) {
	var err error
	switch {
	case program.Run == nil || program.Restart == nil:
		log.Fatal("application.Program needs both Run and Restart")
	case target.IsRequested():
		err = target.Definition{DiskFormat: diskFormat, Contracts: oracle.ListContracts(), BuildProgram: program.buildTasks}.Serve()
	default:
		err = program.runRank()
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (p Program) runRank() error {
	rank, err := instrument.ConnectRank()
	if err == nil {
		err = record.DeclareTarget(rank, diskFormat)
	}
	if err != nil {
		return err
	}
	return p.Run(stripefs.NewSession(rank))
}

func (p Program) buildTasks(t trace.Indexed, contract string) (task.Program, error) {
	tasks, err := oracle.BuildIndexedProgram(t, contract)
	if err != nil {
		return tasks, err
	}
	var markEvents []int32
	for index := range t.Events {
		if event := &t.Events[index]; event.Op == trace.Mark && event.Name == p.AfterMark {
			markEvents = append(markEvents, int32(index))
		}
	}
	if p.AfterMark != "" && len(markEvents) == 0 && t.FindFault() == trace.None {
		return tasks, fmt.Errorf("the check cannot fail: AfterMark is %q, but no rank marks that label", p.AfterMark)
	}
	site := record.GetFunctionSite(p.Restart)
	source := site.File + ":" + strconv.Itoa(site.Line)
	runRestart := func(context task.Context, _ string) error {
		if p.AfterMark != "" && !context.HasExecutedAny(markEvents...) {
			return nil
		}
		context.SetSource(source)
		err := target.CallWithDeclaredFiles(func() error { return p.Restart(stripefs.NewLocalClient(context)) })
		return describeError(err, source)
	}
	// The last phase of the oracle creates files, which the program must not see.
	phase := task.Phase{Name: "application-restart", Layer: task.Application, Keys: []string{""}, Run: runRestart}
	tasks.Oracle = slices.Insert(tasks.Oracle, len(tasks.Oracle)-1, phase)
	return tasks, nil
}

// describeError returns nil and a *task.LimitError unchanged.
func describeError(err error, source string) error {
	if _, isLimit := errors.AsType[*task.LimitError](err); isLimit || err == nil {
		return err
	}
	return &task.Failure{Damage: check.DamageCheckFailed, Message: source + ": " + err.Error()}
}
