package replication

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"

	"go.etcd.io/bbolt"
)

// A writable open of bbolt verifies the headers and the order of the keys of all pages, which a read ignores. It crashes the process
// on a wrong one, and so does Tx.Check. This file makes those tests first.

// In bbolt's format 2, a page has a header and then one element per key. The header has the page's ID, flags, number of keys and
// number of further pages, in 8, 2, 2 and 4 bytes. A branch's element has the key's offset from that element, its length and the child's ID,
// in 4, 4 and 8 bytes. A leaf's element has 4 bytes of flags before the first two.
const branchPageFlag, pageHeaderBytes, elementBytes = 1, 16, 16

type pageChecker struct {
	file                *os.File
	pageSize, pageCount uint64
	isUsed              map[uint64]bool
}

// checkPages requires a database whose keys have all been read. Like bbolt, it panics on an offset outside a page.
func checkPages(transaction *bbolt.Tx) error {
	file, err := os.Open(transaction.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	pageSize := uint64(transaction.DB().Info().PageSize)
	checker := pageChecker{file, pageSize, uint64(transaction.Size()) / pageSize, map[uint64]bool{}}
	for _, bucket := range []*bbolt.Bucket{transaction.Cursor().Bucket(), transaction.Bucket(headerBucket), transaction.Bucket(entryBucket)} {
		if bucket == nil || bucket.Root() == 0 { // A small bucket is inside its parent's page.
			continue
		}
		if err := checker.checkSubtree(uint64(bucket.Root()), nil); err != nil {
			return err
		}
	}
	return nil
}

// checkSubtree verifies the page with id, whose keys must be at least minimumKey, and its descendants.
func (c pageChecker) checkSubtree(id uint64, minimumKey []byte) error {
	order, page := binary.NativeEndian, make([]byte, pageHeaderBytes)
	if _, err := c.file.ReadAt(page, int64(id*c.pageSize)); err != nil {
		return err
	}
	length := 1 + uint64(order.Uint32(page[12:]))
	for covered := id; covered < id+length; covered++ {
		if order.Uint64(page) != id || covered >= c.pageCount || c.isUsed[covered] {
			return fmt.Errorf("the header of page %d is corrupt", id)
		}
		c.isUsed[covered] = true
	}
	page = make([]byte, length*c.pageSize)
	if _, err := c.file.ReadAt(page, int64(id*c.pageSize)); err != nil {
		return err
	}
	isBranch := order.Uint16(page[8:]) == branchPageFlag
	for index := range int(order.Uint16(page[10:])) {
		element := page[pageHeaderBytes+index*elementBytes:]
		fields := element
		if !isBranch {
			fields = element[4:]
		}
		key := element[order.Uint32(fields):][:order.Uint32(fields[4:])]
		if comparison := bytes.Compare(key, minimumKey); comparison < 0 || comparison == 0 && index > 0 {
			return fmt.Errorf("key %d of page %d is out of order", index, id)
		}
		minimumKey = key
		if !isBranch {
			continue
		}
		if err := c.checkSubtree(order.Uint64(element[8:]), key); err != nil {
			return err
		}
	}
	return nil
}
