//! Writing snapshots, and reading them back.

use store::{MemoryStore, Shelf, Store};

use super::*;

const ROWS: u64 = 500_000;

fn write(shelf: Option<&dyn Shelf>, changed_row: Option<u64>) -> Manifest {
    let mut writer = Writer::new(shelf);
    writer.rows("rows", (0..ROWS).map(|row| row + u64::from(Some(row) == changed_row))).unwrap();
    writer.rows("none", [0_u8; 0]).unwrap();
    writer.value("a value", &(7_u8, "seven")).unwrap();
    writer.finish().unwrap()
}

#[test]
fn what_is_written_is_read_back_across_chunks() {
    let shelf = MemoryStore::shared().shelf();
    let root = write(Some(&*shelf), None).root();
    let manifest = Manifest::read(&*shelf, root).unwrap();
    assert_eq!(manifest.part("rows").unwrap().chunks.len(), 3);

    let (mut reader, mut rows) = (Reader::new(&manifest, &*shelf), Vec::new());
    reader.rows("rows", |row: u64| rows.push(row)).unwrap();
    reader.rows("none", |row: u64| rows.push(row)).unwrap();
    assert_eq!(rows, Vec::from_iter(0..ROWS));
    assert_eq!(reader.value("a value"), Ok((7_u8, String::from("seven"))));
    assert!(matches!(reader.value::<u8>("a value"), Err(SnapshotError::Unusable(_))));
    assert!(matches!(reader.value::<u8>("another"), Err(SnapshotError::Unusable(_))));
    assert_eq!(reader.finish(), Ok(()));
    assert!(Reader::new(&manifest, &*shelf).finish().is_err(), "its parts are unread");
}

#[test]
fn the_root_covers_every_row_and_needs_no_shelf() {
    let root = write(None, None).root();
    assert_eq!(write(Some(&*MemoryStore::shared().shelf()), None).root(), root);
    for row in [0, 384, ROWS / 2, ROWS - 1] {
        assert_ne!(write(None, Some(row)).root(), root);
    }
}

#[test]
fn a_damaged_chunk_is_missing_until_the_snapshot_is_written_again() {
    let shelf = MemoryStore::shared().shelf();
    let manifest = write(Some(&*shelf), None);
    let chunk = manifest.part("rows").unwrap().chunks[1];
    shelf.put(chunk.digest, &vec![0; chunk.len as usize]).unwrap();

    let mut reader = Reader::new(&manifest, &*shelf);
    assert_eq!(reader.rows("rows", |_: u64| {}), Err(SnapshotError::MissingChunk(chunk.digest)));
    write(Some(&*shelf), None);
    assert_eq!(reader.rows("rows", |_: u64| {}), Ok(()));
}

#[test]
fn a_manifest_decodes_only_with_rising_names_and_bounded_chunks() {
    let part = |name: &str, len| Part { name: name.into(), chunks: vec![Chunk { len, ..Chunk::of(b"x") }] };
    let decodes = |parts: &[Part]| borsh::from_slice::<Manifest>(&borsh::to_vec(parts).unwrap()).is_ok();
    assert!(decodes(&[part("a", 1), part("b", MAX_CHUNK_BYTES as u32)]));
    assert!(!decodes(&[part("b", 1), part("a", 1)]));
    assert!(!decodes(&[part("a", 1), part("a", 1)]));
    assert!(!decodes(&[part("a", 0)]));
    assert!(!decodes(&[part("a", MAX_CHUNK_BYTES as u32 + 1)]));
}
