//! The name of a file, which its sender chooses and its recipient may use as a path.

/// The length of the longest name.
pub(in crate::messages) const MAX_NAME_BYTES: usize = 120;
const MAX_EXTENSION_BYTES: usize = 16;
const DEFAULT_NAME: &str = "file";

/// Returns whether `character` is visible, and has no meaning in a path, a shell or a terminal.
fn is_safe_character(character: char) -> bool {
    let is_invisible = matches!(
        character,
        '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{180e}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}'
            | '\u{2060}'..='\u{206f}' | '\u{feff}' | '\u{fff9}'..='\u{fffb}' | '\u{e0000}'..='\u{e007f}'
    );
    match character.is_ascii() {
        true => character.is_ascii_alphanumeric() || " ._-+,=@()".contains(character),
        false => !character.is_control() && !character.is_whitespace() && !is_invisible,
    }
}

/// Returns whether Windows opens a device for `name`.
fn is_device_name(name: &str) -> bool {
    let stem = name.split('.').next().unwrap_or_default().trim_end().to_ascii_uppercase();
    let number = stem.strip_prefix("COM").or(stem.strip_prefix("LPT"));
    ["CON", "PRN", "AUX", "NUL"].contains(&stem.as_str())
        || number.is_some_and(|number| number.chars().count() == 1 && number.chars().all(char::is_numeric))
}

/// Returns the last component of `name` as a file name that is valid on Linux, macOS and Windows. It is neither hidden,
/// nor an option of a command, nor a device. A sanitized name stays unchanged.
pub fn sanitize_file_name(name: &str) -> String {
    let component = name.rsplit(['/', '\\']).find(|component| !component.is_empty()).unwrap_or_default();
    let name = String::from_iter(component.chars().map(|character| match is_safe_character(character) {
        true => character,
        false => '_',
    }));
    let name = name.trim_start_matches(['.', ' ', '-']).trim_end_matches(['.', ' ']);
    if name.is_empty() {
        return DEFAULT_NAME.to_owned();
    }
    if name.len() > MAX_NAME_BYTES {
        let extension =
            name.rfind('.').map(|index| &name[index..]).filter(|suffix| suffix.len() <= MAX_EXTENSION_BYTES);
        let extension = extension.unwrap_or_default();
        // One byte remains for the prefix of a device's name.
        let stem = &name[..name.floor_char_boundary(MAX_NAME_BYTES - 1 - extension.len())];
        return sanitize_file_name(&[stem, extension].concat());
    }
    if is_device_name(name) { sanitize_file_name(&format!("_{name}")) } else { name.to_owned() }
}
