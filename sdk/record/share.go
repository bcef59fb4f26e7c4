package record

import "github.com/zeebo/xxh3"

// payloadPool holds one copy of each distinct payload, by its hash. The executions of a job write
// nearly the same data, so sharing it keeps their memory near that of one.
type payloadPool map[xxh3.Uint128][]byte

func (p payloadPool) sharePayloads(t *Trace) {
	for index := range t.Calls {
		p.sharePayload(&t.Calls[index].Data)
	}
	for index := range t.Setup {
		p.sharePayload(&t.Setup[index].Data)
	}
	for index := range t.Events {
		p.sharePayload(&t.Events[index].Data)
	}
}

func (p payloadPool) sharePayload(data *[]byte) {
	if len(*data) == 0 {
		return
	}
	hash := xxh3.Hash128(*data)
	if p[hash] == nil {
		p[hash] = *data
	}
	*data = p[hash]
}
