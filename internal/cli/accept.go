package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/input"
	"lakemoor.example/crashcut/internal/result/render"
	"lakemoor.example/crashcut/internal/result/triage"
	"lakemoor.example/crashcut/internal/result/witness"
)

const defaultAcceptanceDayCount = 90

func newAcceptCommand() *cobra.Command {
	var expiry, reason string
	command := &cobra.Command{
		Use:   "accept WITNESS",
		Short: "Print the rules that accept a finding",
		Long: "Print the ordering assumptions under which no crash has the finding of a witness, as lines for the\n" +
			"file of --accepted-risks.",
		Example:           "  crashcut accept restart.27f6bacb187a.witness --reason 'Scratch output.' >>risks.txt",
		Args:              requireArguments(1, 1),
		ValidArgsFunction: completeExtensions("witness"),
		RunE: func(command *cobra.Command, arguments []string) error {
			expiry = cmp.Or(expiry, time.Now().UTC().AddDate(0, 0, defaultAcceptanceDayCount).Format(time.DateOnly))
			if _, err := time.Parse(time.DateOnly, expiry); err != nil {
				return fmt.Errorf("--expiry %q is not a date of the form YYYY-MM-DD", expiry)
			}
			return printRules(command.OutOrStdout(), arguments[0], expiry, strings.TrimSpace(reason))
		},
	}
	command.Flags().StringVar(&expiry, "expiry", "", "the last day of the acceptance, as `YYYY-MM-DD` (default: in 90 days)")
	command.Flags().StringVar(&reason, "reason", "", "`TEXT` that says why the risk is acceptable (default: the finding's title)")
	return command
}

func printRules(output io.Writer, witnessPath, expiry, reason string) error {
	scratchDirectory, err := os.MkdirTemp("", "crashcut-accept-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratchDirectory)
	stored, err := witness.ReadFile(witnessPath, filepath.Join(scratchDirectory, "witness"+input.TraceExtension))
	if err != nil {
		return input.NameFile(witnessPath, err)
	}
	risks, err := triage.ProposeRisks(stored.Finding, expiry, cmp.Or(reason, stored.Name+": "+stored.Finding.Title))
	if err != nil {
		return input.NameFile(witnessPath, err)
	}
	for _, risk := range risks {
		if _, err := fmt.Fprintln(output, render.EscapeText(risk.String())); err != nil {
			return err
		}
	}
	return nil
}
