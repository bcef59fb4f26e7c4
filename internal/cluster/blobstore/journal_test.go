package blobstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lakemoor.example/crashcut/internal/base/digest"
	"lakemoor.example/crashcut/test/testutil"
)

func putTestCopy(t testing.TB, put func(digest.Hash, []byte) error, content []byte) digest.Hash {
	hash := digest.HashBytes(content)
	encoded, err := encodeSmallBlob(newSectionReader(content))
	if err := cmp.Or(err, put(hash, encoded)); err != nil {
		t.Error(err)
	}
	return hash
}

func TestJournalRestoresUnsyncedFilesAfterAPowerLoss(t *testing.T) {
	s := testutil.RequireValue(openStore(t.TempDir(), rejectPatch))(t)
	var hashes []digest.Hash
	for seed := range byte(4) {
		hashes = append(hashes, putTestCopy(t, s.putSmallCopy, generateContent(seed, 5000)))
	}
	testutil.RequireValue(s.journal.file.Write(generateContent(9, 100)))(t) // A torn record.
	// The second loss comes before any checkpoint too.
	for range 2 {
		if err := errors.Join(os.Remove(s.getPath(hashes[0])), os.Truncate(s.getPath(hashes[1]), 0)); err != nil {
			t.Fatal(err)
		}
		flipByte(t, s.getPath(hashes[2]))
		s = testutil.RequireValue(openStore(s.directory, rejectPatch))(t)
		for index, hash := range hashes {
			if err := s.verifyCopy(hash, 0); err != nil {
				t.Errorf("copy %d: %v", index, err)
			}
		}
	}
	for index, limit := range []time.Time{time.Now().Add(-checkpointDelay), time.Now()} {
		err := s.checkpointJournal(limit)
		if count := len(testutil.RequireValue(os.ReadDir(s.journal.directory))(t)); err != nil || count != 1-index {
			t.Errorf("checkpoint %d left %d segments: %v", index, count, err)
		}
	}
}

func BenchmarkSmallCopies(b *testing.B) {
	for _, isJournaled := range []bool{false, true} {
		b.Run(fmt.Sprint("journaled=", isJournaled), func(b *testing.B) {
			s, err := openStore(b.TempDir(), rejectPatch)
			if err != nil {
				b.Fatal(err)
			}
			put := s.putSmallCopy
			if !isJournaled {
				put = func(hash digest.Hash, encoded []byte) error { return s.putCopy(hash, bytes.NewReader(encoded)) }
			}
			var writers errgroup.Group
			writers.SetLimit(maximumInlineStoreCount)
			for index := range b.N {
				writers.Go(func() error { putTestCopy(b, put, fmt.Append(generateContent(0, 40_000), index)); return nil })
			}
			_ = writers.Wait()
		})
	}
}
