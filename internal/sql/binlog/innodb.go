package binlog

import (
	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/varvedb/varve/internal/sql/catalog"
)

// These are of InnoDB's default row format and size of page.
const (
	recordLimitBytes  = 8126
	recordHeaderBytes = 18 // with the transaction's ID and the pointer to its undo
	mostColumns       = 1017
	rowIDBytes        = 6
	longestFixedBytes = 768
	// keptBytes is the most that InnoDB counts of a value whose length varies. It expects to keep a longer one elsewhere.
	keptBytes = 40
)

// FitsInnoDB reports whether a replica would create a table. It refuses one whose rows may not fit twice in a page.
func FitsInnoDB(t *catalog.Table) (bool, error) {
	bytes, nullable := recordHeaderBytes, 0
	if len(t.Indexes) == 0 || len(t.Indexes[0].Parts) == 0 {
		bytes += rowIDBytes
	}
	for _, c := range t.Columns {
		sqlType, err := c.Type.SQL()
		if err != nil {
			return false, err
		} else if c.Virtual {
			continue
		} else if c.Nullable {
			nullable++
		}
		bytes += bytesInRecord(c.Type, sqlType)
	}
	return bytes+(nullable+7)/8 < recordLimitBytes && len(t.Columns) <= mostColumns, nil
}

var fixedBytes = map[byte]int{
	mysql.TypeTiny: 1, mysql.TypeShort: 2, mysql.TypeInt24: 3, mysql.TypeLong: 4, mysql.TypeLongLong: 8, mysql.TypeFloat: 4, mysql.TypeDouble: 8,
	mysql.TypeYear: 1, mysql.TypeDate: 3, mysql.TypeTime2: 3, mysql.TypeTimestamp2: 4, mysql.TypeDateTime2: 5,
}

func bytesInRecord(stored catalog.Type, t sql.Type) int {
	c := newColumn(stored, t)
	if text, ok := t.(sql.StringType); ok {
		bytes, charset := text.MaxByteLength(), c.collation.CharacterSet()
		evenly := charset.MaxLength() == 1 || charset == sql.CharacterSet_ucs2 || charset == sql.CharacterSet_utf32
		if c.code == mysql.TypeString && evenly && bytes > 0 && bytes <= longestFixedBytes {
			return int(bytes)
		}
		return int(min(bytes, keptBytes)) + 1
	}
	switch c.code {
	case mysql.TypeBlob, mysql.TypeJSON, mysql.TypeGeometry:
		return keptBytes + 1
	case mysql.TypeTime2, mysql.TypeTimestamp2, mysql.TypeDateTime2:
		return fixedBytes[c.code] + int(c.metadata[0]+1)/2
	case mysql.TypeString: // an ENUM or a SET
		return int(c.metadata[1])
	case mysql.TypeBit:
		return len(c.append(nil, uint64(0)))
	case mysql.TypeNewDecimal:
		return len(c.append(nil, new(apd.Decimal)))
	}
	return fixedBytes[c.code]
}
