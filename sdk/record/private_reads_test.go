package record

import "testing"

func TestReadRacesOnlyWithChangesOfItsFileOrPath(t *testing.T) {
	for _, test := range []struct {
		other    Call
		expected bool
	}{
		{Call{Name: "write", Path: "/d/b", FileID: 8}, false},
		{Call{Name: "fsync_dir", Path: "/d", FileID: 2}, false},
		{Call{Name: "write", Path: "/earlier-name", FileID: 7}, true},
		{Call{Name: "create", Path: "/d/a", FileID: 9}, true},
		{Call{Name: "rename", Path: "/e", NewPath: "/d/a", FileID: 9}, true},
		{Call{Name: "rename", Path: "/d", NewPath: "/e", FileID: 2}, true},
	} {
		p := &profile{calls: []Call{{Name: "read", Path: "/d/a", FileID: 7}, {Name: "unlink", Path: "/d/a", FileID: 7}, test.other}}
		for index, rank := range []int{0, 0, 1} {
			p.segments = append(p.segments, &segment{segmentID: segmentID{rank: rank}, call: int32(index), usesDisk: index > 0})
		}
		if actual := p.hasRacingRead(); actual != test.expected {
			t.Errorf("hasRacingRead beside %+v = %t, expected %t", test.other, actual, test.expected)
		}
	}
}
