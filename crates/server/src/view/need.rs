//! What a route can declare that it needs. The part of a view that it then gets has only the methods for which that is enough.
//!
//! | Need | The node has shown | The route sees |
//! |---|---|---|
//! | [`BOTH_CHAINS`] | that it is current on both chains | the whole view |
//! | [`LARKSPUR`] | that it is current on Larkspur | what `narrow` lists for [`OnLarkspur`] |
//! | [`BEST_CHAIN`] | that its best chain holds every final block | what `narrow` lists for [`OnBestChain`] |
//! | [`NOTHING`] | nothing | what `narrow` lists for [`Unchecked`] |

use std::marker::PhantomData;
use std::ops::Deref;

use replica::Needs;

use super::View;

pub(crate) const BOTH_CHAINS: Need<part::Whole> = Need::of(Needs::BOTH_CHAINS);
pub(crate) const LARKSPUR: Need<part::Larkspur> = Need::of(Needs::LARKSPUR);
pub(crate) const BEST_CHAIN: Need<part::BestChain> = Need::of(Needs::LARKSPUR.despite_an_open_seal());
pub(crate) const NOTHING: Need<part::Node> = Need::of(Needs::NOTHING);

/// The checks that open the part `P` of a view.
pub(crate) struct Need<P> {
    pub(super) needs: Needs,
    part: PhantomData<P>,
}

/// The part `P` of a view or a snapshot.
pub(crate) struct Shown<P, T>(pub(super) T, PhantomData<P>);

pub(crate) type OnLarkspur<T> = Shown<part::Larkspur, T>;
pub(crate) type OnBestChain<T> = Shown<part::BestChain, T>;
pub(crate) type Unchecked<'a> = Shown<part::Node, View<'a>>;

pub(crate) mod part {
    pub(crate) enum Whole {}
    pub(crate) enum Larkspur {}
    pub(crate) enum BestChain {}
    pub(crate) enum Node {}
}

impl<P> Need<P> {
    const fn of(needs: Needs) -> Self {
        Self { needs, part: PhantomData }
    }

    /// See [`Needs::and_the_office`].
    pub(crate) fn and_the_office(self) -> Self {
        Self::of(self.needs.and_the_office())
    }
}

impl Need<part::Larkspur> {
    /// With `?even_if_behind=true`, the node need only be in sync with its peers.
    pub(crate) fn unless_waived(self, even_if_behind: Option<bool>) -> Self {
        if even_if_behind == Some(true) { Self::of(Needs::LARKSPUR.without_a_roll_call()) } else { self }
    }
}

impl<P, T> Shown<P, T> {
    pub(super) fn of(view: T) -> Self {
        Self(view, PhantomData)
    }
}

impl<T> Deref for Shown<part::Whole, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
