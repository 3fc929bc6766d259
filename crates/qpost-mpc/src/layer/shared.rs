//! Shares that only some servers hold.

use qpost_protocol::ServerSet;

use crate::{Layout, Tensor};

/// This server's shares of a value, and the public set of servers that may hold shares of it.
///
/// A server without verified shares has a placeholder. It runs the same local operations, and thereby learns
/// each layout, but no layer deals or opens a placeholder, and [`Shared::into_held`] does not return it.
#[derive(Clone)]
pub struct Shared<T = Tensor> {
    value: T,
    holders: ServerSet,
    is_held: bool,
}

impl Shared {
    /// Wraps this server's verified `shares`. It holds none if they are `None` or have another layout than `layout`.
    pub fn new(layout: Layout, holders: ServerSet, shares: Option<Tensor>) -> Self {
        Self::from_option(holders, shares.filter(|shares| shares.get_layout() == layout), || Tensor::zeros(layout))
    }

    /// Returns the layout.
    pub fn get_layout(&self) -> Layout {
        self.value.get_layout()
    }
}

impl<T> Shared<T> {
    /// Wraps this server's verified `shares`, or else the result of `create_placeholder`.
    pub fn from_option(holders: ServerSet, shares: Option<T>, create_placeholder: impl FnOnce() -> T) -> Self {
        Self { is_held: shares.is_some(), value: shares.unwrap_or_else(create_placeholder), holders }
    }

    /// Returns the servers that may hold shares. All servers with the same transcript agree on them.
    pub fn get_holders(&self) -> &ServerSet {
        &self.holders
    }

    /// Returns this server's shares, if it holds any.
    pub fn into_held(self) -> Option<T> {
        self.is_held.then_some(self.value)
    }

    /// Returns a property that does not depend on the shares, such as a layout.
    pub(crate) fn get_public<U>(&self, get_property: impl FnOnce(&T) -> U) -> U {
        get_property(&self.value)
    }

    /// Turns this server's shares into a placeholder.
    pub(super) fn discard_shares(self) -> Self {
        Self { is_held: false, ..self }
    }

    /// Borrows the shares.
    pub fn as_ref(&self) -> Shared<&T> {
        Shared { value: &self.value, holders: self.holders.clone(), is_held: self.is_held }
    }

    /// Applies a local operation, which must capture no other shares. [`Shared::zip`] combines several operands.
    pub fn map<U>(self, operation: impl FnOnce(T) -> U) -> Shared<U> {
        Shared { value: operation(self.value), holders: self.holders, is_held: self.is_held }
    }

    /// Returns the pair, which the servers that hold both values hold.
    pub fn zip<U>(self, other: Shared<U>) -> Shared<(T, U)> {
        let (holders, is_held) = (self.holders.intersection(&other.holders), self.is_held && other.is_held);
        Shared { value: (self.value, other.value), holders, is_held }
    }

    /// Returns the list of `items`, which the servers that hold all of them hold. Nobody holds an empty list.
    pub fn zip_all(items: impl IntoIterator<Item = Self>) -> Shared<Vec<T>> {
        let mut items = items.into_iter();
        let Some(first) = items.next() else { return Shared::from_option(ServerSet::default(), None, Vec::new) };
        items.fold(first.map(|value| vec![value]), |list, item| {
            list.zip(item).map(|(mut list, value)| {
                list.push(value);
                list
            })
        })
    }
}

impl<T> Shared<Vec<T>> {
    /// Inverts [`Shared::zip_all`].
    pub fn unzip_all(self) -> impl Iterator<Item = Shared<T>> {
        self.value.into_iter().map(move |value| Shared { value, holders: self.holders.clone(), is_held: self.is_held })
    }
}
