package trace

import (
	"slices"
	"strconv"
)

// opNames are the values of "op" in JSON Lines.
var opNames = [...]string{
	Create: "create", Mkdir: "mkdir", Link: "link", Unlink: "unlink", Rmdir: "rmdir", Rename: "rename",
	Write: "write", Setxattr: "setxattr", Truncate: "truncate", Fsync: "fsync", Fdatasync: "fdatasync",
	Syncfs: "syncfs", Send: "send", Receive: "receive", Mark: "mark", CallBegin: "call_begin",
	CallEnd: "call_end", Symlink: "symlink",
}

// ParseOp is the inverse of Op.String. The result is not valid if name is unknown.
func ParseOp(name string) Op { return Op(max(0, slices.Index(opNames[:], name))) }

// IsValid reports whether op is one of the constants.
func (op Op) IsValid() bool { return op >= Create && int(op) < len(opNames) }

func (op Op) String() string {
	if !op.IsValid() {
		return "op" + strconv.Itoa(int(op))
	}
	return opNames[op]
}

// IsDiskCall reports whether op is a call on a server's disk.
func (op Op) IsDiskCall() bool { return op >= Create && op <= Syncfs || op == Symlink }

// IsSync reports whether op is Fsync, Fdatasync or Syncfs.
func (op Op) IsSync() bool { return op >= Fsync && op <= Syncfs }
