package main

import (
	"cmp"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/test/fault/load"
)

func newRecordCommand() *cobra.Command {
	var config load.Config
	var configPath, authorityPath, outputPath string
	var duration time.Duration
	command := &cobra.Command{
		Use:   "record NIGHT_DIR",
		Short: "Put a running cluster under load while you inject faults, and record and check the history",
		Long: `Keep the whole night that 'faults prepare' wrote to NIGHT_DIR unfinished for --duration, and then wait
for its jobs. An interrupt ends the run, and still writes the history.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.DeveloperCount < 1 {
				return errors.New("--developers must be at least 1")
			}
			if config.Night, err = load.ReadNight(arguments[0]); err != nil {
				return err
			}
			if config.Operator, err = credentials.ReadFile(configPath); err != nil {
				return err
			}
			if authorityPath != "" {
				if config.Authority, err = credentials.ReadAuthority(authorityPath); err != nil {
					return err
				}
			}
			if config.Directory, err = os.MkdirTemp("", "crashcut-faults-"); err != nil {
				return err
			}
			defer os.RemoveAll(config.Directory)
			config.ConcurrentJobCount = len(config.Night.References)
			ctx := command.Context()
			developers, err := load.Start(ctx, config)
			if err != nil {
				return err
			}
			if config.Authority != nil {
				err = developers.RevokeDeveloper(ctx)
			}
			load.Sleep(ctx, duration/2)
			if config.ActiveJobLimit > 0 {
				developers.SubmitBurst(ctx)
			}
			load.Sleep(ctx, duration/2)
			err = cmp.Or(err, developers.Finish())
			developers.Close()
			h, loadError := developers.GetHistory()
			return errors.Join(err, loadError, h.WriteFile(outputPath), reportHistory(command.OutOrStdout(), h))
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", os.Getenv("CRASHCUT_CONFIG"), "the operator's client.json `FILE`")
	flags.StringVar(&authorityPath, "authority", "", "authority.json `FILE`; with it each developer has a credential, and one is revoked")
	flags.StringVar(&outputPath, "output", historyName, "`FILE` that receives the history")
	flags.DurationVar(&duration, "duration", 5*time.Minute, "how long new jobs are submitted")
	flags.IntVar(&config.DeveloperCount, "developers", 40, "number of developers")
	flags.IntVar(&config.ActiveJobLimit, "maximum-active-jobs", 0,
		"the coordinators' limit; if given, ten times as many jobs are submitted halfway")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the order of the workloads")
	return command
}
