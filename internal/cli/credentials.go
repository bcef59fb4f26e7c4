package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/credentials"
)

// addAuthorityAction gives command the flag --authority, and an action that passes the file's content to run.
func addAuthorityAction(command *cobra.Command, run func(authority *credentials.Authority, arguments []string) error) {
	path := command.Flags().String("authority", "", "authority.json `FILE` of the cluster")
	requireFlags(command, "authority")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		authority, err := credentials.ReadAuthority(*path)
		if err != nil {
			return err
		}
		return run(authority, arguments)
	}
}

func newClusterIssueCommand() *cobra.Command {
	var identity credentials.Identity
	var outputPath string
	var lifetime time.Duration
	command := &cobra.Command{
		Use:     "issue NAME --authority FILE --output FILE",
		Short:   "Create a credential for a developer or a node",
		Long:    "Create a credential and print its serial number, which 'crashcut cluster revoke --serial' takes.",
		Example: "  crashcut cluster issue ada --authority credentials/authority.json --output ada.json",
		Args:    cobra.ExactArgs(1),
	}
	addAuthorityAction(command, func(authority *credentials.Authority, arguments []string) error {
		if err := requireAbsent(outputPath); err != nil {
			return err
		}
		identity.Name = arguments[0]
		credential, err := authority.IssueIdentity(identity, lifetime)
		if err != nil {
			return err
		}
		if err := credential.WriteFile(outputPath); err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), credential.GetIdentity().Serial)
		return err
	})
	flags := command.Flags()
	flags.StringVar((*string)(&identity.Role), "role", string(credentials.Developer), "developer, operator, worker or coordinator")
	flags.DurationVar(&lifetime, "lifetime", credentials.MaximumLifetime, "`DURATION` after which the credential expires")
	flags.Uint64Var(&identity.MemberID, "member-id", 0, "make a coordinator's credential valid only for the member `ID`")
	flags.StringVar(&outputPath, "output", "", "`FILE` that receives the credential")
	requireFlags(command, "output")
	return command
}

func newClusterRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew FILE... --authority FILE",
		Short: "Give credentials a new key and their lifetime again",
		Long: `Replace each FILE with a credential that has the same name, role, serial number and lifetime, a new key,
and the authority's present trust. A process whose file is replaced adopts it without a restart.`,
		Args: cobra.MinimumNArgs(1),
	}
	addAuthorityAction(command, func(authority *credentials.Authority, paths []string) (failures error) {
		for _, path := range paths {
			failures = errors.Join(failures, renewFile(authority, path))
		}
		return failures
	})
	return command
}

func renewFile(authority *credentials.Authority, path string) error {
	credential, err := credentials.ReadFile(path)
	if err != nil {
		return err
	}
	if credential, err = authority.Renew(credential); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return credential.WriteFile(path)
}

func newClusterRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate --authority FILE",
		Short: "Do the next of the three steps that replace the authority's key",
		Long: `Replace the authority's key without downtime, and keep the cluster ID. Run this three times. After each time,
pass every credential to 'crashcut cluster renew', and install them all before the next.`,
		Args: cobra.NoArgs,
	}
	addAuthorityAction(command, func(authority *credentials.Authority, _ []string) error {
		step, err := authority.Rotate()
		if err != nil {
			return err
		}
		if err := authority.WriteFile(command.Flag("authority").Value.String()); err != nil {
			return err
		}
		effects := []string{"also trust a new key", "are signed with the new key", "no longer trust the previous key"}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Step %d of %d: renewed credentials %s. Renew and install all of them.\n",
			step, credentials.RotationStepCount, effects[step-1])
		return err
	})
	return command
}
