// Package collision decides which mixtures of old and new sectors have a given checksum, without
// enumerating them.
//
// A crash leaves each piece of some data in one of a few variants; one choice per piece is a mixture.
// Beyond 32 such pieces, some mixture matches any CRC-32 by chance. Such collisions are assumed away: a
// mixture matches only if it is a preimage, which is a content that the checksum was computed from, or
// if it differs from a preimage by a structural collision. That is a set of changes whose effects on a
// CRC cancel where chance would hardly make them, as for records that end with their own CRC. It also
// matches if it has the checksum and is a path of the registerGraph, which has the collisions between different lengths.
//
// The assumption holds only for a stored value with a known preimage, and for an artifact of the crash, which was
// never computed from any content. For any other, the caller must decide exactly or give no verdict. A solution that may be
// a chance collision decides nothing.
package collision
