// GORM, in a module of its own so that Varve does not depend on it. Arguments: host, port, user, password, database.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"gorm.io/driver/mysql"
	"gorm.io/gorm"
	"gorm.io/gorm/logger"
)

type Photo struct {
	gorm.Model
	Customer string  `gorm:"size:40;not null;index:by_customer"`
	State    string  `gorm:"size:20;default:new;comment:shown"`
	Code     *string `gorm:"size:8;uniqueIndex"`
	Views    int32   `gorm:"not null;default:0;check:counted,views >= 0"`
	Visible  bool    `gorm:"default:true"`
	Price    float64 `gorm:"type:decimal(8,2);default:9.50"`
	Thumb    []byte
	Licences []Licence `gorm:"constraint:OnDelete:CASCADE"`
}

type Licence struct {
	ID       uint
	PhotoID  uint
	Customer string `gorm:"size:40"`
}

// laterPhoto is what Photo becomes in a later release.
type laterPhoto struct {
	ID      uint
	State   string `gorm:"size:60;default:draft;comment:shown"`
	Embargo *time.Time
}

func (laterPhoto) TableName() string { return "photos" }

// alterations notes the ALTER statements that GORM sends.
type alterations struct {
	logger.Interface
	sent []string
}

func (a *alterations) Trace(_ context.Context, _ time.Time, statement func() (string, int64), _ error) {
	if text, _ := statement(); strings.HasPrefix(text, "ALTER") || strings.HasPrefix(text, "CREATE") {
		a.sent = append(a.sent, text)
	}
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func expect(what string, got, want any) {
	if fmt.Sprint(got) != fmt.Sprint(want) {
		log.Fatalf("%s:\n got %v\nwant %v", what, got, want)
	}
}

func main() {
	a := os.Args
	db, err := gorm.Open(mysql.Open(fmt.Sprintf("%s:%s@tcp(%s:%s)/%s?parseTime=true", a[3], a[4], a[1], a[2], a[5])), &gorm.Config{Logger: logger.Discard})
	check(err)
	check(db.AutoMigrate(&Photo{}, &Licence{}))
	schema := db.Migrator()
	expect("state", describe(db, "state"), "varchar(20) true new shown")
	expect("price", describe(db, "price"), "decimal(8,2) true 9.50 ")
	expect("constraints", []bool{schema.HasConstraint(&Photo{}, "Licences"), schema.HasConstraint(&Photo{}, "counted"), schema.HasIndex(&Photo{}, "by_customer")}, "[true true true]")

	// GORM alters every column that it does not read back as it declared it.
	again := &alterations{Interface: logger.Discard}
	check(db.Session(&gorm.Session{Logger: again}).AutoMigrate(&Photo{}, &Licence{}))
	expect("a second migration", again.sent, "[]")

	insertSideBySide(db)

	check(db.AutoMigrate(&laterPhoto{}))
	expect("state", describe(db, "state"), "varchar(60) true draft shown")
	check(schema.RenameIndex(&Photo{}, "by_customer", "by_buyer"))
	check(schema.RenameColumn(&Photo{}, "customer", "buyer"))
	check(schema.DropColumn(&Photo{}, "thumb"))
	expect("columns", []bool{schema.HasColumn(&Photo{}, "buyer"), schema.HasColumn(&Photo{}, "embargo"), schema.HasColumn(&Photo{}, "thumb")}, "[true true false]")
	check(schema.DropTable(&Photo{}, &Licence{}))
	tables, err := schema.GetTables()
	check(err)
	expect("tables", tables, "[]")
}

func describe(db *gorm.DB, name string) string {
	columns, err := db.Migrator().ColumnTypes(&Photo{})
	check(err)
	c := columns[slices.IndexFunc(columns, func(c gorm.ColumnType) bool { return c.Name() == name })]
	declared, _ := c.ColumnType()
	nullable, _ := c.Nullable()
	value, _ := c.DefaultValue()
	comment, _ := c.Comment()
	return fmt.Sprint(declared, " ", nullable, " ", value, " ", comment)
}

// insertSideBySide has several customers each insert photos with their licences. GORM computes the ids
// of a batch from that of its first row, so unless they are consecutive a licence goes to another's photo.
func insertSideBySide(db *gorm.DB) {
	const customers, batches, batchRows = 8, 10, 50
	var running sync.WaitGroup
	for c := range customers {
		running.Go(func() {
			customer := fmt.Sprint("customer ", c)
			for range batches {
				photos := make([]Photo, batchRows)
				for i := range photos {
					photos[i] = Photo{Customer: customer, Licences: []Licence{{Customer: customer}}}
				}
				check(db.Create(&photos).Error)
			}
		})
	}
	running.Wait()
	var right int64
	check(db.Model(&Licence{}).Joins("JOIN photos ON photos.id = photo_id AND photos.customer = licences.customer").Distinct("photo_id").Count(&right).Error)
	expect("photos that have their own customer's licence", right, customers*batches*batchRows)
}
