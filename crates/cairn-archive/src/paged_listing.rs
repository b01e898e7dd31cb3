//! Listing a bucket page by page, and confirming that the last page was the end.
//!
//! `object_store` does not read `IsTruncated`, so a page without a continuation token only seems to be the last. It also
//! fails a whole page for one key that is no valid path, such as `packs//`.

use object_store::ObjectMeta;
use object_store::list::{PaginatedListOptions, PaginatedListResult};

use crate::bucket::BucketError;

/// What S3 returns by default.
const MAX_PAGE_KEY_COUNT: usize = 1000;

pub enum Page {
    Objects {
        objects: Vec<ObjectMeta>,
        next_token: Option<String>,
    },
    /// The first key of the page that is no valid path.
    InvalidKey(String),
}

impl Page {
    pub fn from_response(response: object_store::Result<PaginatedListResult>) -> object_store::Result<Self> {
        use object_store::path::Error::{BadSegment, EmptySegment};
        match response {
            Ok(PaginatedListResult { result, page_token }) => {
                Ok(Self::Objects { objects: result.objects, next_token: page_token.filter(|token| !token.is_empty()) })
            }
            Err(object_store::Error::InvalidPath { source: EmptySegment { path } | BadSegment { path, .. } }) => {
                Ok(Self::InvalidKey(path))
            }
            Err(error) => Err(error),
        }
    }
}

/// Passes the objects below the directory `prefix` to `visit`, until it returns false or a request that starts after the
/// last key finds no other. `fetch_page` takes a prefix of keys.
pub fn visit_pages(
    prefix: &str,
    fetch_page: impl Fn(Option<&str>, PaginatedListOptions) -> Result<Page, BucketError>,
    mut visit: impl FnMut(ObjectMeta) -> bool,
) -> Result<(), BucketError> {
    // An archive with a pack has several objects, so a conforming server truncates this page, and gives a token.
    let truncates_with_token = || {
        let page = fetch_page(None, PaginatedListOptions { max_keys: Some(1), ..Default::default() })?;
        Ok::<_, BucketError>(matches!(page, Page::Objects { objects, next_token: Some(_) } if objects.len() <= 1))
    };
    let describe_incomplete = |key: &Option<String>| {
        BucketError::Incomplete(format!(
            "the listing of {prefix}/ may continue after key {:?}; the server must support ListObjectsV2",
            key.as_deref().unwrap_or_default()
        ))
    };
    let (key_prefix, mut options) = (format!("{prefix}/"), PaginatedListOptions::default());
    let (mut last_key, mut is_confirming) = (None::<String>, false);
    loop {
        let (objects, next_token) = match fetch_page(Some(&key_prefix), options.clone())? {
            Page::Objects { objects, next_token } => (objects, next_token),
            // Shorter pages deliver the keys before it.
            Page::InvalidKey(_) if options.max_keys != Some(1) => {
                options.max_keys = Some(options.max_keys.unwrap_or(MAX_PAGE_KEY_COUNT) / 2);
                continue;
            }
            Page::InvalidKey(key) if last_key.as_ref() < Some(&key) && truncates_with_token()? => {
                (last_key, is_confirming) = (Some(key), false);
                options = PaginatedListOptions { offset: last_key.clone(), ..Default::default() };
                continue;
            }
            Page::InvalidKey(key) => return Err(describe_incomplete(&Some(key))),
        };
        let previous_key = last_key.clone();
        for object in objects {
            let key = Some(object.location.to_string());
            if key < options.offset {
                // The server ignores `start-after`, so only its tokens can show the end.
                let is_complete = is_confirming && truncates_with_token()?;
                return if is_complete { Ok(()) } else { Err(describe_incomplete(&last_key)) };
            }
            // A path lacks the final slash of a directory marker, which the next request therefore repeats.
            if key != options.offset && !visit(object) {
                return Ok(());
            }
            last_key = last_key.max(key);
        }
        if next_token.is_some() && next_token == options.page_token {
            return Err(describe_incomplete(&last_key));
        }
        if next_token.is_none() && options.page_token.is_none() && last_key == previous_key {
            return Ok(());
        }
        is_confirming = next_token.is_none();
        (options.offset, options.page_token) = (last_key.clone().filter(|_| is_confirming), next_token);
    }
}

#[cfg(test)]
mod tests {
    use object_store::ListResult;
    use object_store::path::Path;

    use super::*;

    #[derive(Clone, Copy, Debug)]
    struct Server {
        page_key_count: usize,
        gives_tokens: bool,
        applies_offset: bool,
        applies_max_keys: bool,
    }

    impl Server {
        fn fetch_page(self, keys: &[String], prefix: Option<&str>, options: PaginatedListOptions) -> Page {
            let start_key = options.page_token.or(options.offset.filter(|_| self.applies_offset));
            let is_listed = |key: &&String| key.starts_with(prefix.unwrap_or("")) && Some(*key) > start_key.as_ref();
            let listed = Vec::from_iter(keys.iter().filter(is_listed));
            let max_key_count = options.max_keys.filter(|_| self.applies_max_keys).unwrap_or(usize::MAX);
            let page = &listed[..listed.len().min(self.page_key_count).min(max_key_count)];
            let page_token = page.last().filter(|_| self.gives_tokens && page.len() < listed.len());
            let to_object = |key: &&String| {
                let (location, last_modified) = (Path::parse(key)?, Default::default());
                Ok(ObjectMeta { location, last_modified, size: 0, e_tag: None, version: None })
            };
            let to_response = |objects| PaginatedListResult {
                result: ListResult { objects, common_prefixes: Vec::new(), extensions: Default::default() },
                page_token: page_token.map(ToString::to_string),
            };
            Page::from_response(page.iter().map(to_object).collect::<Result<_, _>>().map(to_response)).unwrap()
        }
    }

    #[test]
    fn a_listing_is_complete_or_fails_whatever_the_server_ignores() {
        let expected = Vec::from_iter((0..25).map(|index| format!("packs/{index:02}/a.pack")));
        let foreign_sets: [&[&str]; 4] =
            [&[], &["packs/", "packs/zz/"], &["packs//"], &["packs/07//", "packs/07/../b", "packs/zz//"]];
        for (foreign_keys, flags) in foreign_sets.into_iter().flat_map(|keys| (0..8).map(move |flags| (keys, flags))) {
            let mut keys = Vec::from_iter(foreign_keys.iter().chain(&["cairn-archive.json"]).map(ToString::to_string));
            keys.extend(expected.clone());
            keys.sort();
            let has_invalid_key = keys.iter().any(|key| Path::parse(key).is_err());
            for page_key_count in [2, 5, 24, 25, 1000] {
                let [gives_tokens, applies_offset, applies_max_keys] = [1, 2, 4].map(|bit| flags & bit != 0);
                let (server, mut visited) =
                    (Server { page_key_count, gives_tokens, applies_offset, applies_max_keys }, Vec::new());
                let visit = |object: ObjectMeta| {
                    visited.extend(Some(object.location.to_string()).filter(|key| key.ends_with(".pack")));
                    true
                };
                let result = visit_pages("packs", |prefix, it| Ok(server.fetch_page(&keys, prefix, it)), visit);
                let must_succeed =
                    if has_invalid_key { flags == 7 } else { applies_offset || (gives_tokens && applies_max_keys) };
                match result {
                    Ok(()) => assert_eq!(visited, expected, "{server:?} {foreign_keys:?}"),
                    Err(error) => assert!(!must_succeed, "{server:?} {foreign_keys:?}: {error}"),
                }
            }
        }
    }
}
