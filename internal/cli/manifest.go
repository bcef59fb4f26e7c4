package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lakemoor.example/crashcut/internal/cluster/api"
	"lakemoor.example/crashcut/internal/cluster/submit"
	"lakemoor.example/crashcut/internal/input"
)

// omittedInputsPath is the path of the entry that stands for the refused inputs without an entry. Only "crashcut remove" clears
// it, because no input has a zero api.Entry.Settings.
const omittedInputsPath = "omitted-inputs"

// manifestBuilder collects the manifest of one submit with a batch.
type manifestBuilder struct {
	submit.Manifest
	preparer input.Preparer
	// root is the absolute value of --root, or empty.
	workingDirectory, root, contract string
	// formerEntries follow Entries as far as the manifest has room.
	formerEntries []api.Entry
	// argumentEntries has one entry per seed of an argument, and per suite. Each repetition of the command replaces them.
	argumentEntries []api.Entry
}

func newManifestBuilder(ctx context.Context, preparer input.Preparer, root string, arguments []string) (*manifestBuilder, error) {
	workingDirectory, err := filepath.Abs(".")
	if err != nil {
		return nil, err
	}
	b := &manifestBuilder{preparer: preparer, workingDirectory: workingDirectory, contract: preparer.GetContract(ctx)}
	if root != "" {
		b.root = b.getEntryPath(root)
		for _, argument := range arguments {
			if !filepath.IsLocal(b.getEntryPath(argument)) {
				return nil, fmt.Errorf("%s is not below --root %s", argument, root)
			}
		}
	}
	return b, nil
}

func (b *manifestBuilder) getEntryPath(path string) string {
	if !filepath.IsAbs(path) {
		path = filepath.Join(b.workingDirectory, path)
	}
	if b.root != "" {
		path, _ = filepath.Rel(b.root, path) // Both paths are absolute.
	}
	return filepath.Clean(path)
}

// newEntry returns the entry of source with the settings of the flags. failure may be nil.
func (b *manifestBuilder) newEntry(source input.Source, failure error) api.Entry {
	entry := api.Entry{Path: source.Name}
	entry.Settings, entry.DeclaredSettings = b.preparer.HashFlagSettings(source, b.contract)
	if source.Suite == "" {
		entry.Path = b.getEntryPath(source.Path)
	}
	if failure != nil {
		entry.Error = fmt.Sprintf("%.200s", strings.TrimPrefix(failure.Error(), source.Path+": "))
	}
	return entry
}

// removeFaultsEntries clears the entries that engine version 6 has made for source with these flags. Their keys have the text
// of --faults after the contract. traceContract is that of the job, if source is a trace.
func (b *manifestBuilder) removeFaultsEntries(source input.Source, traceContract string) {
	faults := b.preparer.Options.Faults
	if faults == "" {
		return
	}
	entry := b.newEntry(source, nil)
	entry.IsSuperseded = true
	entry.Settings, _ = b.preparer.HashFlagSettings(source, b.contract+faults)
	if b.formerEntries = append(b.formerEntries, entry); source.IsTrace() {
		var err error
		if entry.Settings, err = input.HashRecordedSettings(source.Path, traceContract+faults); err == nil {
			b.formerEntries = append(b.formerEntries, entry)
		}
	}
}

// listSeedEntries returns an entry of path for each seed. Any path but a trace may be or contain a workload.
func (b *manifestBuilder) listSeedEntries(path string, failure error, inputs inputFlags) (entries []api.Entry) {
	for index := range uint64(inputs.seedCount) {
		source := input.Source{Path: path, Seed: inputs.seed + index}
		if entries = append(entries, b.newEntry(source, failure)); source.IsTrace() {
			break
		}
	}
	return entries
}

// addPath adds the entries of an argument or a file that gives no source. failure is nil if it needs no job.
func (b *manifestBuilder) addPath(path string, failure error, inputs inputFlags) {
	entries := b.listSeedEntries(path, failure, inputs)
	if failure == nil && !(input.Source{Path: path}).IsWorkload() { // A directory counts once toward the size of the manifest.
		entries, b.formerEntries = entries[:1], append(b.formerEntries, entries[1:]...)
	}
	b.Entries = append(b.Entries, entries...)
}

// addArguments adds the entries for all that the arguments name besides their sources. It returns an error if
// the manifest is too large.
func (b *manifestBuilder) addArguments(arguments []string, sources []input.Source, failures []error, inputs inputFlags) error {
	for _, argument := range arguments {
		entries := b.listSeedEntries(argument, nil, inputs)
		slices.Reverse(entries) // If commitRejections keeps only the first, a submission with fewer seeds does not clear it.
		b.argumentEntries = append(b.argumentEntries, entries...)
	}
	for _, source := range sources {
		if source.Suite != "" {
			b.argumentEntries = append(b.argumentEntries, b.newEntry(source, nil))
		}
	}
	for _, path := range input.ListDirectoriesAndModules(arguments) {
		b.addPath(path, nil, inputs)
	}
	for _, err := range failures {
		invalid, _ := errors.AsType[input.SourceError](err)
		b.addPath(invalid.Path, err, inputs)
	}
	if len(sources)+len(b.Entries) <= api.MaximumManifestSize {
		return nil
	}
	return fmt.Errorf("a submit with --batch takes at most %d inputs, directories and modules, got %d",
		api.MaximumManifestSize, len(sources)+len(b.Entries))
}

// isDefiniteRefusal reports whether err means that a manifest was not committed, and that a smaller one may be.
func isDefiniteRefusal(err error) bool {
	return api.HasCode(err, api.Refused) || api.HasCode(err, api.Invalid)
}

// commitRejections takes the place of a manifest that cause has prevented, so that batch does not pass without it. It rejects
// each argument, or if that is refused too, the first. If they exceed one manifest, omittedInputsPath precedes them.
func (b *manifestBuilder) commitRejections(ctx context.Context, submitter *submit.Submitter, batch string, cause error) error {
	entries := b.argumentEntries
	for index := range entries {
		entries[index].Path = entries[index].Path[:min(len(entries[index].Path), api.MaximumPathLength)]
		entries[index].Error = fmt.Sprintf("%.200s", cause)
	}
	first := entries[0]
	first.Error = fmt.Sprintf("submit it again with the %d other arguments and seeds of its command: %.200s", len(entries)-1, cause)
	if len(entries) > api.MaximumManifestSize {
		first = api.Entry{Path: omittedInputsPath, Error: fmt.Sprintf("a refused command had %d arguments and seeds, too many to list; "+
			`submit them in parts, and then pass %s to "crashcut remove"`, len(entries), omittedInputsPath)}
		entries = append([]api.Entry{first}, entries[:api.MaximumManifestSize-1]...)
	}
	_, err := submitter.SubmitManifest(ctx, batch, submit.Manifest{Entries: entries})
	if isDefiniteRefusal(err) && len(entries) > 1 {
		_, err = submitter.SubmitManifest(ctx, batch, submit.Manifest{Entries: []api.Entry{first}})
	}
	return err
}

// appendFormerEntries adds as many formerEntries as fit. If some do not, those with a rejected path in batch come first.
func (b *manifestBuilder) appendFormerEntries(ctx context.Context, submitter *submit.Submitter, batch string) {
	entries, freeCount := b.formerEntries, max(0, api.MaximumManifestSize-len(b.Entries))
	if len(entries) > freeCount {
		rejections, _ := submitter.ListRejections(ctx, batch) // After an error a rejection can stay, which passes no batch.
		isRejected := map[string]bool{}
		for _, rejection := range rejections {
			isRejected[rejection.Path] = true
		}
		entries = slices.Concat(
			slices.DeleteFunc(slices.Clone(entries), func(entry api.Entry) bool { return !isRejected[entry.Path] }),
			slices.DeleteFunc(entries, func(entry api.Entry) bool { return isRejected[entry.Path] }))[:freeCount]
	}
	b.Entries = append(b.Entries, entries...)
}

func newRemoveCommand() *cobra.Command {
	var batch string
	command := &cobra.Command{
		Use:   "remove --batch NAME ENTRY...",
		Short: "Remove inputs from a batch",
		Long: "Remove inputs from one of your batches. An ENTRY is a job ID, or an input's path, below --root if submit had that.\n" +
			"Its job keeps running, and stays readable by its ID.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if batch == "" {
				return errors.New("no batch is selected: pass --batch NAME")
			}
			workingDirectory, err := filepath.Abs(".")
			if err != nil {
				return err
			}
			request := api.RemoveRequest{Batch: batch, Selectors: arguments, WorkingDirectory: workingDirectory}
			return runWithCluster(command, reportFlags{}, func(cluster *connection, _ *reporter) error {
				return cluster.RemoveEntries(command.Context(), request)
			})
		},
	}
	addConfigFlag(command)
	command.Flags().StringVar(&batch, "batch", "", "`NAME` of the batch")
	return command
}
