package credentials

import (
	"cmp"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/internal/base/durable"
)

const formatVersion = 1

// Credential is the content of client.json, and of the same file for a node: where the cluster is and
// how to authenticate to it. Obtain one from Authority.Issue or ReadFile.
type Credential struct {
	Version int `json:"version"`
	// Coordinators holds HOST:PORT addresses.
	Coordinators []string `json:"coordinators"`
	// StorageNodes holds the addresses of the nodes that store blobs in addition to the coordinators.
	StorageNodes []string `json:"storage_nodes,omitempty"`
	// Authority, Certificate and Key are in PEM format.
	Authority   string `json:"authority"`
	Certificate string `json:"certificate"`
	Key         string `json:"key"`
	// ClusterID defaults to the fingerprint of Authority.
	ClusterID string `json:"cluster_id,omitempty"`

	identity Identity
	keys     atomic.Pointer[keySet]
	// path is empty unless ReadFile has made the credential. reloadMutex protects loadedAt.
	path        string
	reloadMutex sync.Mutex
	loadedAt    time.Time
}

// ReadFile reads and validates a credential.
func ReadFile(path string) (*Credential, error) {
	credential := Credential{path: path, loadedAt: time.Now()}
	if err := readVersionedFile(path, &credential, &credential.Version); err != nil {
		return nil, err
	}
	if err := credential.parseCertificates(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(credential.Coordinators) == 0 {
		return nil, fmt.Errorf("%s: the field \"coordinators\" is empty", path)
	}
	return &credential, nil
}

func (c *Credential) parseCertificates() error {
	keys, err := c.parseKeys()
	if err != nil {
		return err
	}
	c.keys.Store(keys)
	c.ClusterID = cmp.Or(c.ClusterID, computeClusterID(c.Authority))
	c.identity, err = parseIdentity(keys.keyPair.Leaf)
	return err
}

// WriteFile stores the credential atomically and durably. Only the owner can read a new file.
func (c *Credential) WriteFile(path string) error { return writePrivateFile(path, c) }

// GetIdentity returns the identity that peers see.
func (c *Credential) GetIdentity() Identity { return c.identity }

// GetClusterID returns the ID of the cluster that accepts the credential.
func (c *Credential) GetClusterID() string { return c.ClusterID }

// computeClusterID returns the fingerprint of a valid PEM certificate of a cluster's first authority. No key is
// trusted by two clusters, so each TLS handshake verifies the cluster ID of both sides.
func computeClusterID(certificatePEM string) string {
	block, _ := pem.Decode([]byte(certificatePEM))
	return digest.HashBytes(block.Bytes).String()[:16]
}

func readVersionedFile(path string, value any, version *int) error {
	data, err := os.ReadFile(path)
	if err == nil {
		data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	}
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if *version != formatVersion {
		return fmt.Errorf("%s: format version is %d, expected %d", path, *version, formatVersion)
	}
	return nil
}

// writePrivateFile replaces the target of a symbolic link, and keeps the owner and the mode of an existing file, so that a
// renewal by root locks out no node. A mode that admits all users, as from a umask, becomes 0600.
func writePrivateFile(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	data = append(data, '\n')
	var previous unix.Stat_t
	if err := unix.Stat(path, &previous); errors.Is(err, fs.ErrNotExist) {
		return durable.WriteFile(path, data)
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	if previous.Mode&0o007 != 0 {
		previous.Mode = 0o600
	}
	err = durable.ReplaceFile(path, func(file *os.File) error {
		_, err := file.Write(data)
		groupError := file.Chown(-1, int(previous.Gid))
		if previous.Mode&0o070 == 0 { // An owner need not be a member of a group that has no access.
			groupError = nil
		}
		return errors.Join(err, groupError, file.Chmod(fs.FileMode(previous.Mode).Perm()), file.Chown(int(previous.Uid), -1), file.Sync(), file.Close())
	})
	if err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(path))
}
