package journal

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createJournal(t *testing.T) *Journal {
	j, err := Create()
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, j.Close()) })
	return j
}

func reopenJournal(t *testing.T, j *Journal) (*Journal, error) {
	descriptor, err := unix.Dup(int(j.File.Fd()))
	require.NoError(t, err)
	reopened, err := Open(os.NewFile(uintptr(descriptor), "journal"))
	t.Cleanup(func() { assert.NoError(t, reopened.Close()) })
	return reopened, err
}

func saveText(j *Journal, record *Record, text string) {
	j.Save(record, KindFile, uint64(len(text)), func(c *Codec) { c.CodeStrings(&text) })
}

func readTexts(t *testing.T, j *Journal) (texts []string) {
	reopened, err := reopenJournal(t, j)
	require.NoError(t, err)
	for _, record := range reopened.TakeRecords(KindFile) {
		var text string
		record.CodeStrings(&text)
		assert.EqualValues(t, len(text), record.Counter)
		texts = append(texts, text)
	}
	return texts
}

func TestRecordsAreInheritedInTheOrderOfTheirLastChange(t *testing.T) {
	j, long := createJournal(t), strings.Repeat("x", 5000)
	var first, second, third Record
	saveText(j, &first, "first")
	saveText(j, &second, "second")
	saveText(j, &third, "third")
	saveText(j, &first, long)
	j.Delete(&second)
	assert.Equal(t, []string{"third", long}, readTexts(t, j))
}

func TestReplacementsReuseSpace(t *testing.T) {
	j := createJournal(t)
	var record Record
	for index := range 1000 {
		saveText(j, &record, strings.Repeat("x", index%50))
	}
	assert.Equal(t, fileHeaderSize+2<<minChunkShift, j.end)
}

func TestWriterThatIsKilledDuringAReplacementLeavesOneVersion(t *testing.T) {
	for expected, isNewVersionStored := range map[string]bool{"old": false, "new": true} {
		j := createJournal(t)
		var record Record
		saveText(j, &record, "old")
		previous := record.chunk
		saveText(j, &record, "new")
		if previous.kind.Store(uint32(KindFile)); !isNewVersionStored {
			record.chunk.kind.Store(uint32(kindFree))
		}
		assert.Equal(t, []string{expected}, readTexts(t, j))
	}
}

func TestIncompleteJournalsAndOtherFormatsAreRefused(t *testing.T) {
	j := createJournal(t)
	j.end = fileSize
	saveText(j, new(Record), "no space")
	_, err := reopenJournal(t, j)
	assert.ErrorContains(t, err, "has exceeded")

	j.getHeader().formatVersion++
	_, err = reopenJournal(t, j)
	assert.ErrorContains(t, err, "version 2")
}

func TestCodecRestoresFieldsAndGivesLaterOnesZero(t *testing.T) {
	type fields struct {
		offset         int64
		groups         []uint32
		isSet, isClear bool
		time, noTime   time.Time
		added          uint64
	}
	codeFields := func(c *Codec, f *fields) {
		CodeIntegers(c, &f.offset)
		CodeIntegerSlice(c, &f.groups)
		c.CodeFlags(&f.isClear, &f.isSet)
		c.CodeTimes(&f.time, &f.noTime)
	}
	expected, encoder := fields{offset: -1, groups: []uint32{7, 1 << 31}, isSet: true, time: time.Unix(-5, 6)}, new(Codec)
	codeFields(encoder, &expected)
	decoded, decoder := fields{added: 1}, &Codec{data: encoder.data, isDecoding: true}
	codeFields(decoder, &decoded)
	CodeIntegers(decoder, &decoded.added)
	assert.Equal(t, expected, decoded)
}
