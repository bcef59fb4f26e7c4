package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lakemoor.example/crashcut/internal/cluster/blobstore"
	"lakemoor.example/crashcut/internal/cluster/credentials"
	"lakemoor.example/crashcut/internal/cluster/ledger"
	"lakemoor.example/crashcut/internal/cluster/replication"
	"lakemoor.example/crashcut/test/testutil"
)

func writeSourceDirectory(t *testing.T, slot int, members []replication.Member, origin replication.Origin) string {
	t.Helper()
	directory := t.TempDir()
	disk, _, err := replication.OpenDisk(filepath.Join(directory, LedgerDirectoryName), "cluster")
	if err != nil {
		t.Fatal(err)
	}
	data := testutil.RequireValue(ledger.New().Capture()())(t)
	_, err = disk.Reset(slot, members, replication.Snapshot{Position: replication.Position{Term: 1, Index: 1}, Data: data}, origin)
	if err := errors.Join(err, disk.ReleaseReserve(), disk.Close()); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestOnlyCurrentMembersCountTowardAMajority(t *testing.T) {
	founders := replication.NewFounders([]string{"a:1", "b:1", "c:1"})
	members := slices.Clone(founders)
	members[0].Generation = 1
	backup := writeSourceDirectory(t, 0, nil, replication.Founding)
	replaced := writeSourceDirectory(t, 0, founders, replication.Established)
	replacement := writeSourceDirectory(t, 0, members, replication.Established)
	second := writeSourceDirectory(t, 1, members, replication.Established)
	outdated := writeSourceDirectory(t, 2, founders, replication.Established)
	for name, test := range map[string]struct {
		directories []string
		expected    bool
	}{
		"backup":                     {[]string{backup}, false},
		"backup and member":          {[]string{backup, outdated}, false},
		"replaced member and member": {[]string{replaced, second}, false},
		"both occupants of a slot":   {[]string{replaced, replacement}, false},
		"replacement and member":     {[]string{replacement, outdated, replaced}, true},
		"backup and two members":     {[]string{backup, second, outdated}, true},
	} {
		sources := testutil.RequireValue(readSources(RestoreConfig{SourceDirectories: test.directories}))(t)
		if actual := sources.hasMajority(); actual != test.expected || len(sources.ledgerErrors) > 0 {
			t.Errorf("%s: hasMajority is %t, expected %t; errors: %v", name, actual, test.expected, sources.ledgerErrors)
		}
	}
}

func TestFormerDisksAndCopiesDoNotCountTowardAMajority(t *testing.T) {
	createMembers := func(incarnation, nonce uint64) []replication.Member {
		members := replication.NewFounders([]string{"a:1", "b:1", "c:1"})
		members[0].Incarnation, members[0].Nonce = incarnation, nonce
		return members
	}
	createDamagedDirectory := func() string {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, LedgerDirectoryName), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		return directory
	}
	former := writeSourceDirectory(t, 0, createMembers(1, 9), replication.Established)
	otherStart := writeSourceDirectory(t, 0, createMembers(2, 4), replication.Established)
	current := writeSourceDirectory(t, 0, createMembers(2, 5), replication.Established)
	second := writeSourceDirectory(t, 1, createMembers(2, 5), replication.Established)
	outdated := writeSourceDirectory(t, 2, createMembers(1, 9), replication.Established)
	for name, test := range map[string]struct {
		directories []string
		expected    bool
	}{
		"lower incarnation":           {[]string{former, second, createDamagedDirectory()}, false},
		"lower nonce":                 {[]string{otherStart, second}, false},
		"current and former disk":     {[]string{current, former, second}, true},
		"incarnation unknown to peer": {[]string{current, outdated}, true},
		"one damaged ledger":          {[]string{current, second, createDamagedDirectory()}, true},
		"copy of a damaged ledger":    {[]string{current, second, createDamagedDirectory(), createDamagedDirectory()}, false},
	} {
		sources := testutil.RequireValue(readSources(RestoreConfig{SourceDirectories: test.directories}))(t)
		if actual := sources.hasMajority(); actual != test.expected {
			t.Errorf("%s: hasMajority is %t, expected %t; errors: %v", name, actual, test.expected, sources.ledgerErrors)
		}
	}
}

func TestStoreWithALaterRevisionShowsAnOutdatedCopy(t *testing.T) {
	members := replication.NewFounders([]string{"a:1", "b:1", "c:1"})
	first, second := writeSourceDirectory(t, 0, members, replication.Established), writeSourceDirectory(t, 1, members, replication.Established)
	backup := writeSourceDirectory(t, 0, nil, replication.Founding)
	createStore := func(revision string) string {
		directory := filepath.Join(t.TempDir(), BlobDirectoryName)
		testutil.RequireValue(blobstore.NewArchive(t.Context(), directory, nil))(t)
		if err := os.WriteFile(filepath.Join(directory, "revision"), []byte(revision), 0o600); err != nil {
			t.Fatal(err)
		}
		return directory
	}
	equal, later, observer := createStore("1"), createStore("2"), createStore("1")
	observation := []byte(`{"version": 1, "cluster_id": "cluster", "leadership_id": "a", "revision": 2}`)
	if err := os.WriteFile(filepath.Join(observer, "ledger-observation.json"), observation, 0o600); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		directories []string
		expected    string
	}{
		"current ledgers":              {[]string{first, second, equal}, ""},
		"later storage node":           {[]string{first, second, equal, later}, later},
		"later coordinator, no ledger": {[]string{first, second, filepath.Dir(later)}, later},
		"later observation":            {[]string{first, second, observer}, observer},
		"backup and later observation": {[]string{backup, observer}, ""},
		"damaged revision":             {[]string{first, second, createStore("?")}, ""},
		"backup and storage node":      {[]string{backup, later}, ""},
	} {
		config := RestoreConfig{SourceDirectories: test.directories, OutputDirectory: filepath.Join(t.TempDir(), "restored")}
		config.Authority = testutil.RequireValue(credentials.NewAuthority([]string{"d:1"}))(t)
		if summary := testutil.RequireValue(Restore(t.Context(), config))(t); summary.LaterStore != test.expected {
			t.Errorf("%s: LaterStore is %q, expected %q", name, summary.LaterStore, test.expected)
		}
	}
}

func TestUnrefilledLedgersCountAsLost(t *testing.T) {
	members := replication.NewFounders([]string{"a:1", "b:1", "c:1"})
	var intact, emptied []string
	for slot := range members {
		intact = append(intact, writeSourceDirectory(t, slot, members, replication.Established))
		emptied = append(emptied, writeSourceDirectory(t, slot, members, replication.Emptied))
	}
	for name, test := range map[string]struct {
		directories []string
		expected    bool
	}{
		"two emptied":              {[]string{intact[0], emptied[1], emptied[2]}, true},
		"one emptied, one omitted": {[]string{intact[0], emptied[1]}, true},
		"one emptied":              {[]string{intact[0], intact[1], emptied[2]}, false},
		"backup":                   {[]string{writeSourceDirectory(t, 0, nil, replication.Founding)}, false},
	} {
		config := RestoreConfig{SourceDirectories: test.directories, OutputDirectory: filepath.Join(t.TempDir(), "restored")}
		config.Authority = testutil.RequireValue(credentials.NewAuthority([]string{"d:1"}))(t)
		if summary := testutil.RequireValue(Restore(t.Context(), config))(t); summary.MayLackJobs != test.expected {
			t.Errorf("%s: MayLackJobs is %t, expected %t", name, summary.MayLackJobs, test.expected)
		}
	}
}

// writeEarlierDirectory writes a ledger without a cluster ID and an origin, which ends at index.
func writeEarlierDirectory(t *testing.T, slot int, index uint64) string {
	t.Helper()
	directory := t.TempDir()
	disk, _, err := replication.OpenDisk(filepath.Join(directory, LedgerDirectoryName), "")
	if err != nil {
		t.Fatal(err)
	}
	var snapshot replication.Snapshot
	if index > 0 {
		snapshot = replication.Snapshot{Position: replication.Position{Term: 1, Index: index}, Data: testutil.RequireValue(ledger.New().Capture()())(t)}
	}
	_, err = disk.Reset(slot, replication.NewFounders([]string{"a:1", "b:1", "c:1"}), snapshot, replication.Emptied)
	if err := errors.Join(err, disk.ReleaseReserve(), disk.Close()); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestRestoreJudgesTheLedgersOfEarlierFormats(t *testing.T) {
	first, second, lagging := writeEarlierDirectory(t, 0, 9), writeEarlierDirectory(t, 1, 9), writeEarlierDirectory(t, 2, 5)
	emptied, store := writeEarlierDirectory(t, 1, 0), filepath.Join(t.TempDir(), BlobDirectoryName)
	testutil.RequireValue(blobstore.NewArchive(t.Context(), store, nil))(t)
	if err := os.WriteFile(filepath.Join(store, "revision"), []byte("9"), 0o600); err != nil {
		t.Fatal(err)
	}
	removed := filepath.Dir(store)
	for name, test := range map[string]struct {
		directories        []string
		isLate, mayLackJob bool
	}{
		"all ledgers":                 {[]string{first, second, lagging, store}, false, false},
		"lagging ledger and store":    {[]string{lagging, store}, true, false},
		"two latest ledgers":          {[]string{first, second, removed}, false, false},
		"one may be partly refilled":  {[]string{first, lagging, removed}, false, true},
		"lagging and emptied ledgers": {[]string{lagging, emptied}, false, true},
	} {
		config := RestoreConfig{SourceDirectories: test.directories, OutputDirectory: filepath.Join(t.TempDir(), "restored")}
		config.Authority = testutil.RequireValue(credentials.NewAuthority([]string{"d:1"}))(t)
		summary := testutil.RequireValue(Restore(t.Context(), config))(t)
		if (summary.LaterStore != "") != test.isLate || summary.MayLackJobs != test.mayLackJob {
			t.Errorf("%s: the summary is %+v, expected a later store: %t, and MayLackJobs: %t", name, summary, test.isLate, test.mayLackJob)
		}
	}
}
