# Rails' ActiveRecord. Arguments: host, port, user, password, database.
# It takes a model's defaults and types from SHOW FULL FIELDS, and writes them back when it alters a column.
require 'active_record'
require 'stringio'

host, port, username, password, database = ARGV
ActiveRecord::Base.establish_connection(adapter: 'mysql2', host:, port:, username:, password:, database:, encoding: 'utf8mb4')
ActiveRecord::Migration.verbose = false
DB = ActiveRecord::Base.connection

def expect(what, got, want)
  abort "#{what}:\n got #{got.inspect}\nwant #{want.inspect}" unless got == want
end

def expect_error(kind)
  yield
  abort "no #{kind}"
rescue kind
  nil
end

def dump
  ActiveRecord::SchemaDumper.dump(DB, StringIO.new).string
end

class CreateArchive < ActiveRecord::Migration[6.1]
  def change
    create_table :photographers do |t|
      t.string :name, null: false, limit: 80, index: { unique: true }
    end
    create_table :photos, comment: "It's a catalog" do |t|
      t.references :photographer, null: false, foreign_key: { on_delete: :cascade }
      t.string :title, null: false, default: '', comment: 'shown'
      t.string :state, default: "it's new"
      t.string :note
      t.string :code, limit: 8, collation: 'utf8mb4_bin'
      t.integer :views, null: false, default: 0
      t.integer :rating, limit: 1, unsigned: true
      t.boolean :visible, default: true
      t.decimal :price, precision: 8, scale: 2, default: '9.5'
      t.float :ratio, default: 1.5
      t.date :embargo, default: '2020-02-29'
      t.datetime :seen_at, default: -> { 'CURRENT_TIMESTAMP' }
      t.text :story, size: :medium
      t.binary :thumbnail
      t.timestamps
      t.index %i[state views], name: 'by_state'
      t.index :story, length: 20, name: 'by_story'
      t.check_constraint 'views >= 0', name: 'counted'
    end
  end
end

class ReshapeArchive < ActiveRecord::Migration[6.1]
  def change
    rename_column :photos, :state, :stage
    change_column_null :photos, :price, false
    change_column_default :photos, :views, from: 0, to: 1
    change_column_comment :photos, :note, from: nil, to: 'private'
    rename_index :photos, 'by_story', 'story_prefix'
    add_column :photos, :licence, :string, default: 'RM', after: :title
    remove_column :photos, :rating, :integer, limit: 1, unsigned: true, after: :views
  end
end

class Photographer < ActiveRecord::Base
  has_many :photos
end

class Photo < ActiveRecord::Base
  belongs_to :photographer
end

def defaults(*names)
  Photo.reset_column_information
  Photo.new.attributes.values_at(*names)
end

CreateArchive.migrate(:up)
expect 'defaults', defaults(*%w[title state note views visible price ratio embargo seen_at]),
       ['', "it's new", nil, 0, true, BigDecimal('9.5'), 1.5, Date.new(2020, 2, 29), nil]
expect 'types', Photo.columns_hash.values_at(*%w[id visible price story thumbnail]).map(&:type), %i[integer boolean decimal text binary]
expect 'indexes', DB.indexes(:photos).to_h { [_1.name, _1.columns] },
       { 'by_state' => %w[state views], 'by_story' => %w[story], 'index_photos_on_photographer_id' => %w[photographer_id] }
expect 'foreign keys', DB.foreign_keys(:photos).map { [_1.column, _1.to_table, _1.on_delete] }, [['photographer_id', 'photographers', :cascade]]
expect 'checks', DB.check_constraints(:photos).map { [_1.name, _1.expression] }, [['counted', '`views` >= 0']]
expect 'comment', DB.table_comment(:photos), "It's a catalog"

ann = Photographer.create!(name: 'Ann')
photo = ann.photos.create!(views: 0, note: 'NULL', thumbnail: "\xff\x00".b).reload
expect 'row', [photo.views, photo.state, photo.note, photo.thumbnail, photo.seen_at.nil?], [0, "it's new", 'NULL', "\xff\x00".b, false]
expect_error(ActiveRecord::RecordNotUnique) { Photographer.create!(name: 'Ann') }
expect_error(ActiveRecord::InvalidForeignKey) { Photo.create!(photographer_id: 999) }

original = dump
ReshapeArchive.migrate(:up)
expect 'altered defaults', defaults(*%w[stage note views price licence]), ["it's new", nil, 1, BigDecimal('9.5'), 'RM']
expect 'altered row', Photo.joins(:photographer).pluck(:name, :stage, :licence, :views), [['Ann', "it's new", 'RM', 0]]
ReshapeArchive.migrate(:down)
expect 'schema after a rollback', dump, original

CreateArchive.migrate(:down)
expect 'tables', DB.tables, []
eval original # as db:schema:load does
expect 'schema after it is loaded', dump, original
