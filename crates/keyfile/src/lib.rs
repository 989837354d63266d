//! Key files: one secret a line, in bech32m with its checksum, readable by their owner alone.
//!
//! No error from here quotes a file's contents, so a secret cannot reach a log by way of a typing mistake.
//! The text is zeroed once it has been read or written.

pub mod whole;

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use primitives::{Bech32Key, KeyTextError, SecretKey, text};
use zeroize::Zeroizing;

/// Room for some 50,000 keys.
const MAX_FILE_BYTES: u64 = 8 << 20;

/// Why a key file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("key file {}: {problem}", path.display())]
pub struct KeyFileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub problem: KeyFileProblem,
}

/// What is wrong with a key file.
#[derive(Debug, thiserror::Error)]
pub enum KeyFileProblem {
    /// It cannot be read or written.
    #[error("{0}")]
    Io(#[from] io::Error),
    /// Its mode lets others in.
    #[error("other users can open it; run `chmod 600` on it")]
    Exposed,
    /// It is far larger than a key file.
    #[error("it is too large to be a key file")]
    TooLarge,
    /// A line is neither a key nor a comment.
    #[error("line {0}: {1}. If the file is damaged, restore it from a backup")]
    BadLine(usize, KeyTextError),
    /// It was expected to hold some.
    #[error("it holds no key. If the file is damaged, restore it from a backup")]
    Empty,
    /// It was expected to hold one key.
    #[error("it must hold exactly one key, not {0}")]
    NotOneKey(usize),
}

/// A fresh key from the operating system's randomness.
pub fn generate() -> SecretKey {
    loop {
        if let Ok(key) = SecretKey::from_bytes(rand::random()) {
            return key;
        }
    }
}

/// Writes a new key file. It refuses to replace one, since that could destroy the only copy of a key.
pub fn write(path: &Path, keys: &[SecretKey]) -> Result<(), KeyFileError> {
    let line = |key: &SecretKey| {
        let comment = format!(" # public key {}\n", Bech32Key(key.key()));
        Zeroizing::new([key.to_bech32().as_str(), &comment].concat())
    };
    let lines = Vec::from_iter(keys.iter().map(line));
    let text = Zeroizing::new(Vec::from_iter(lines.iter().map(|it| it.as_str())).concat());
    whole::create(path, text.as_bytes(), whole::Readers::Owner)
        .map_err(|error| KeyFileError { path: path.into(), problem: error.into() })
}

/// Reads every key in a file.
pub fn read(path: &Path) -> Result<Vec<SecretKey>, KeyFileError> {
    let keys = read_private(path).and_then(|text| parse(&text));
    keys.map_err(|problem| KeyFileError { path: path.into(), problem })
}

/// Reads a file that holds at least one key. A signer whose file was emptied would otherwise run on as a follower.
pub fn read_some(path: &Path) -> Result<Vec<SecretKey>, KeyFileError> {
    let keys = Some(read(path)?).filter(|keys| !keys.is_empty());
    keys.ok_or_else(|| KeyFileError { path: path.into(), problem: KeyFileProblem::Empty })
}

/// Reads a file that holds a single key.
pub fn read_one(path: &Path) -> Result<SecretKey, KeyFileError> {
    match read(path)?.as_slice() {
        // Moving the key out of the vector would leave it there unerased.
        [key] => Ok(key.clone()),
        keys => Err(KeyFileError { path: path.into(), problem: KeyFileProblem::NotOneKey(keys.len()) }),
    }
}

/// The lines of a key file that hold only a comment, without their `#`.
pub fn comments(path: &Path) -> Result<Vec<String>, KeyFileError> {
    let text = read_private(path).map_err(|problem| KeyFileError { path: path.into(), problem })?;
    Ok(text.lines().filter_map(|it| Some(it.strip_prefix('#')?.trim().to_owned())).collect())
}

/// Appends such a line. A write that is cut short leaves a shorter comment, so it cannot harm a key.
pub fn add_comment(path: &Path, comment: &str) -> io::Result<()> {
    let mut file = File::options().read(true).append(true).open(path)?;
    let mut first = [0];
    if !file.metadata()?.is_file() || file.read(&mut first)? == 0 || matches!(first, [0xfe | 0xff]) {
        return Err(io::Error::other("it is not a file of UTF-8 text"));
    }
    file.write_all(format!("\n# {comment}\n").as_bytes())?;
    file.sync_all()
}

fn read_private(path: &Path) -> Result<Zeroizing<String>, KeyFileProblem> {
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    let credentials = std::env::var_os("CREDENTIALS_DIRECTORY").map(PathBuf::from);
    if is_exposed(path, metadata.permissions().mode(), credentials.as_deref()) {
        return Err(KeyFileProblem::Exposed);
    }
    // A buffer that grew would leave pieces of the file behind.
    let mut bytes = Zeroizing::new(Vec::with_capacity(metadata.len().min(MAX_FILE_BYTES) as usize));
    if file.take(MAX_FILE_BYTES).read_to_end(&mut bytes)? as u64 == MAX_FILE_BYTES {
        return Err(KeyFileProblem::TooLarge);
    }
    Ok(Zeroizing::new(text::decode(&bytes)?.into_owned()))
}

/// systemd decrypts a service's credentials into a directory in memory. It lets the service in by an ACL, which shows as a group's
/// right to read.
fn is_exposed(path: &Path, mode: u32, credentials: Option<&Path>) -> bool {
    let is_credential = credentials.is_some() && path.parent() == credentials;
    mode & if is_credential { 0o037 } else { 0o077 } != 0
}

fn parse(text: &str) -> Result<Vec<SecretKey>, KeyFileProblem> {
    let without_comments = text.lines().map(|line| text::trim(line.split('#').next().unwrap_or_default()));
    (1..)
        .zip(without_comments)
        .filter(|(_, line)| !line.is_empty())
        .map(|(number, line)| {
            SecretKey::from_bech32(line).map_err(|why| KeyFileProblem::BadLine(number, why))
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn keys_come_back_as_they_were_written_and_are_never_overwritten() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("producers.key");
        let keys = [generate(), generate()];
        write(&path, &keys).unwrap();

        assert!(write(&path, &[generate()]).is_err());
        assert_eq!(read(&path).unwrap(), keys);
        assert!(matches!(read_one(&path).unwrap_err().problem, KeyFileProblem::NotOneKey(2)));
    }

    #[test]
    fn a_file_that_windows_has_saved_holds_the_same_key() {
        let dir = tempfile::tempdir().unwrap();
        let (path, keys) = (dir.path().join("wallet.key"), [generate()]);
        write(&path, &keys).unwrap();
        let saved = format!("\u{feff}{}", fs::read_to_string(&path).unwrap().replace('\n', "\r\n"));

        for bytes in [saved.encode_utf16().flat_map(u16::to_le_bytes).collect(), saved.into_bytes()] {
            fs::write(&path, bytes).unwrap();
            assert_eq!(read(&path).unwrap(), keys);
        }
    }

    #[test]
    fn a_file_that_others_can_read_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("device.key");
        write(&path, &[generate()]).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();

        assert!(matches!(read(&path).unwrap_err().problem, KeyFileProblem::Exposed));
    }

    #[test]
    fn only_a_credential_of_this_service_may_have_the_mode_that_systemd_gives_it() {
        let (ours, key) =
            (Path::new("/run/credentials/a.service"), Path::new("/run/credentials/a.service/signing.key"));

        assert!(!is_exposed(key, 0o440, Some(ours)) && !is_exposed(key, 0o400, None));
        assert!(is_exposed(key, 0o444, Some(ours)) && is_exposed(key, 0o460, Some(ours)));
        assert!(is_exposed(key, 0o440, None) && is_exposed(key, 0o440, ours.parent()));
    }

    #[test]
    fn an_error_names_the_line_but_does_not_quote_it() {
        let secret = generate().to_bech32().to_string();
        let problem = parse(&format!("# a comment\n{secret}0\n")).unwrap_err();

        assert_eq!(
            problem.to_string(),
            "line 2: not a valid `larksecret1…` key: a character is wrong, missing or out of place. \
             If the file is damaged, restore it from a backup"
        );
    }
}
