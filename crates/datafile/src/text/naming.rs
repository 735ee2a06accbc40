//! Tells whether words above other words are the names of columns, by how they are spelled and what they say.

/// Words that often name a column, in English and then in some other languages.
const USUAL_NAMES: &str = "\
    account action address alias amount answer area article attribute author body branch brand caption \
    category channel city class client code col color colour column comment company contact content count \
    country county created currency customer data date day department depot desc description destination \
    detail device district domain email employee event field file filename firstname flag folder format \
    gender genre group hash host id identifier index info input item job key keyword kind label lang \
    language lastname level line link location login manager member memo message method model month name \
    note number operation option order organization origin output owner page parent part password path \
    payload person phone place position postcode price priority product project property province quantity \
    query question rank rating reason ref reference region remark result role score section segment sender \
    service sex shop site size sku source state status store street string subject summary supplier \
    surname symbol tag target task team term text time title token topic total town txt type unit url user \
    username uuid val value vendor version word year zip zone adresse artikel bemerkung beschreibung \
    bezeichnung datum kategorie kunde land nachname nummer ort plz stadt straße titel vorname wert nom \
    pays prénom titre valeur ville apellido ciudad código nombre país valor cidade città cognome nome naam \
    plaats iban isbn isin ean ticker website hostname";

#[derive(Clone, Copy, PartialEq)]
enum Spelling {
    /// As `x` or `c1`.
    Letter,
    Lower,
    /// As `first_name` or `firstName`.
    Joined,
    Capitalized,
    Upper,
    Other,
}

impl Spelling {
    fn of(field: &str) -> Self {
        let stem = field.trim_end_matches(|it: char| it.is_ascii_digit());
        let begins_small = field.starts_with(char::is_lowercase);
        match () {
            _ if stem.len() == 1 && field.len() <= 2 && field.starts_with(char::is_alphabetic) => {
                Self::Letter
            }
            _ if !field.chars().all(|it| it.is_alphabetic() || "_ -'.".contains(it)) => Self::Other,
            _ if field.contains('_') || begins_small && field.contains(char::is_uppercase) => Self::Joined,
            _ if begins_small => Self::Lower,
            _ if !field.starts_with(char::is_uppercase) => Self::Other,
            _ if field.contains(char::is_lowercase) => Self::Capitalized,
            _ => Self::Upper,
        }
    }
}

/// Each of `columns` has a word of the first line, and the values below it. One odd value is no proof, so it takes
/// signs in most of them, or one usual name.
pub(super) fn are_names(columns: &[(&str, Vec<&str>)]) -> bool {
    let is_usual_name = |(first, below): &(&str, Vec<&str>)| {
        let is_all_usual = |field: &str| field.contains(char::is_alphabetic) && words_of(field).all(is_usual);
        is_all_usual(first) && (below.is_empty() || is_rare(below, is_all_usual))
    };
    let has_sign = |(first, below): &&(&str, Vec<&str>)| {
        let own = Spelling::of(first);
        // Values have capitals too, as in `USA` above `Germany`. That takes a second column to mean something.
        let is_identifier = matches!(own, Spelling::Letter | Spelling::Lower)
            || own == Spelling::Joined && first.contains('_');
        if below.is_empty() {
            let has_hump = first.chars().skip_while(|it| !it.is_lowercase()).any(char::is_uppercase);
            return is_identifier
                || has_hump && first.chars().all(char::is_alphanumeric)
                || has_usual_word(first);
        }
        (is_identifier || own != Spelling::Other && columns.len() > 1)
            && is_rare(below, |field| Spelling::of(field) == own)
            || has_usual_word(first) && is_rare(below, has_usual_word)
    };
    columns.iter().any(is_usual_name) || 2 * columns.iter().filter(has_sign).count() > columns.len()
}

/// Whether `field` has only usual names in it. A row of sums is called `total` too.
pub(super) fn is_plainly_a_name(field: &str) -> bool {
    words_of(field).all(is_usual) && !matches!(field.to_lowercase().as_str(), "total" | "totals")
}

pub(super) fn has_usual_word(field: &str) -> bool {
    words_of(field).any(is_usual)
}

fn is_rare(fields: &[&str], holds: impl Fn(&str) -> bool) -> bool {
    2 * fields.iter().filter(|field| holds(field)).count() < fields.len()
}

fn words_of(field: &str) -> impl Iterator<Item = &str> {
    field.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty())
}

/// Two usual names may be joined if a capital begins the second, as in `customerId` but not in `Valid`.
fn is_usual(word: &str) -> bool {
    let is_one = |word: &str| {
        let word = word.to_lowercase();
        USUAL_NAMES.split(' ').any(|usual| matches!(word.strip_prefix(usual), Some("" | "s")))
    };
    let mut halves = word.match_indices(char::is_uppercase).map(|(place, _)| word.split_at(place));
    is_one(word)
        || halves.any(|(one, other)| one.ends_with(char::is_lowercase) && is_one(one) && is_one(other))
}
