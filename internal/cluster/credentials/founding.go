package credentials

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"lakemoor.example/crashcut/internal/base/durable"
)

// FoundingTokenFileName is the name of the FoundingToken in a credential directory.
const FoundingTokenFileName = "founding-token"

// FoundingToken is the path of a file that holds a cluster ID, and permits a coordinator to found that cluster with an
// empty ledger. The coordinator renames it, so machines that later lose their ledgers cannot found a second one, even if
// the token is installed again.
type FoundingToken string

const usedTokenSuffix = ".used"

// GetFoundingToken returns the token's path in a credential directory.
func GetFoundingToken(directory string) FoundingToken {
	return FoundingToken(filepath.Join(directory, FoundingTokenFileName))
}

// Write creates the token and its directory.
func (t FoundingToken) Write(clusterID string) error {
	if err := durable.MakeDirectory(filepath.Dir(string(t))); err != nil {
		return err
	}
	return durable.WriteFile(string(t), []byte(clusterID+"\n"))
}

// Verify returns nil if the token exists, names clusterID, and has not been used.
func (t FoundingToken) Verify(clusterID string) error {
	if err := t.verifyClusterID(clusterID); err != nil {
		return err
	}
	if (t + usedTokenSuffix).verifyClusterID(clusterID) == nil {
		return fmt.Errorf("%s shows that the cluster has been founded before; restore it with 'crashcut cluster restore'", t+usedTokenSuffix)
	}
	return nil
}

func (t FoundingToken) verifyClusterID(clusterID string) error {
	content, err := os.ReadFile(string(t))
	if actual := strings.TrimSpace(string(content)); err == nil && actual != clusterID {
		return fmt.Errorf("%s belongs to the cluster %.32q, and the credential to %s", t, actual, clusterID)
	}
	return err
}

// Consume durably renames the token, if it names clusterID.
func (t FoundingToken) Consume(clusterID string) error {
	if t.verifyClusterID(clusterID) != nil {
		return nil //nolint:nilerr // Such a token founds nothing.
	}
	if err := os.Rename(string(t), string(t+usedTokenSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the cluster is founded; remove its token and start again: %w", err)
	}
	return durable.SyncDirectory(filepath.Dir(string(t)))
}
