package cli

import (
	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/checker/readset"
)

// addDeclarationFlags adds the flags whose values readset.AddDeclaration encodes in *encoded.
func addDeclarationFlags(command *cobra.Command, encoded *string) {
	for kind, usage := range map[readset.DeclarationKind]string{
		readset.Checksummed: "the checker treats all torn contents of the files that match `PATTERN` alike (repeatable)",
		readset.AppendOnly:  "the checker ignores what follows the last complete append to the files that match `PATTERN` (repeatable)",
	} {
		command.Flags().Func(kind.String(), usage, func(pattern string) (err error) {
			*encoded, err = readset.AddDeclaration(*encoded, readset.Declaration{Kind: kind, Pattern: pattern})
			return err
		})
	}
}
