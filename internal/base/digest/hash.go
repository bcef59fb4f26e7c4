// Package digest names content by its BLAKE3 hash.
package digest

import (
	"encoding/hex"
	"fmt"
	"io"
	"os"

	"github.com/zeebo/blake3"
)

// Hash is a BLAKE3 digest. Its text form is hexadecimal.
type Hash [32]byte

// HashBytes returns the digest of data.
func HashBytes(data []byte) Hash { return blake3.Sum256(data) }

// HashFile returns the digest of the content of the file at path.
func HashFile(path string) (Hash, error) {
	file, err := os.Open(path)
	if err != nil {
		return Hash{}, err
	}
	defer file.Close()
	hasher := blake3.New()
	if _, err := io.Copy(hasher, file); err != nil {
		return Hash{}, err
	}
	return Hash(hasher.Sum(nil)), nil
}

// ParseHash parses the text form of a hash.
func ParseHash(text string) (Hash, error) {
	digest, err := hex.DecodeString(text)
	if err != nil || len(digest) != len(Hash{}) {
		return Hash{}, fmt.Errorf("hash %.80q is not 64 hexadecimal digits", text)
	}
	return Hash(digest), nil
}

// IsZero reports whether h refers to nothing.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) (err error) {
	*h, err = ParseHash(string(text))
	return err
}
